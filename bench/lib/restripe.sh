# shellcheck shell=bash
# 18 node processes in 6 racks with 3 gateways, without a conversion cap unless a DEV_UP_FLAG sets one.

# start_cluster BINARY_NAME wide|narrow [DEV_UP_FLAG...]
start_cluster() {
	local profile=6+3
	[[ $2 == narrow ]] || profile=12+3
	server_binary=$work_directory/$1
	run_admin dev up --dir "$stage_directory/data" --detach --profile "$profile" --conversion-cap 100% "${@:3}"
	endpoints=$(query_manifest '.s3_endpoints | join(",")')
	AWS_ACCESS_KEY_ID=$(query_manifest .access_key)
	AWS_SECRET_ACCESS_KEY=$(query_manifest .secret_key)
	RESTRIPE_CONFIG=$(query_manifest .admin_config)
	export RESTRIPE_CONFIG
	run_admin wait healthy
}

run_admin() { run_in_sandbox "$server_binary" "$@"; }

# check_status JQ_CONDITION
check_status() { run_admin status --json | jq -e "$1"; }

query_manifest() { jq -r "$1" "$stage_directory/data/cluster.json"; }

# list_node_pids JQ_NODE_CONDITION
list_node_pids() { query_manifest ".nodes[] | select($1).pid"; }

# signal_nodes SIGNAL JQ_NODE_CONDITION
signal_nodes() {
	local pid
	for pid in $(list_node_pids "$2"); do kill "-$1" "$pid"; done
}

convert_cluster() { run_admin convert --all --wait --to "$@"; }

start_restripe() { start_cluster restripe "$@"; }
merge_restripe() { convert_cluster 12+3; }
split_restripe() { convert_cluster 6+3; }

start_separate() { start_cluster restripe "$@" --parity-basis separate; }
merge_separate() { merge_restripe; }
split_separate() { split_restripe; }

start_reencode() { start_restripe "$@"; }
merge_reencode() { convert_cluster 12+3 --reencode; }
split_reencode() { convert_cluster 6+3 --reencode; }

start_other() { start_cluster other "$@"; }
merge_other() { merge_restripe; }
split_other() { split_restripe; }
