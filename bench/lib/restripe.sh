# shellcheck shell=bash
# 18 node processes in 6 racks with 3 gateways, without a conversion cap.

# start_cluster BINARY_NAME wide|narrow [DEV_UP_FLAG...]
start_cluster() {
	local profile=6+3 manifest=$stage_directory/data/cluster.json
	[[ $2 == narrow ]] || profile=12+3
	server_binary=$work_directory/$1
	run_in_sandbox "$server_binary" dev up --dir "$stage_directory/data" --detach --profile "$profile" --conversion-cap 100% "${@:3}"
	endpoints=$(jq -r '.s3_endpoints | join(",")' "$manifest")
	AWS_ACCESS_KEY_ID=$(jq -r .access_key "$manifest")
	AWS_SECRET_ACCESS_KEY=$(jq -r .secret_key "$manifest")
	RESTRIPE_CONFIG=$(jq -r .admin_config "$manifest")
	export RESTRIPE_CONFIG
	run_in_sandbox "$server_binary" wait healthy
}

convert_cluster() { run_in_sandbox "$server_binary" convert --all --wait --to "$@"; }

start_restripe() { start_cluster restripe "$1"; }
merge_restripe() { convert_cluster 12+3; }
split_restripe() { convert_cluster 6+3; }

start_separate() { start_cluster restripe "$1" --parity-basis separate; }
merge_separate() { merge_restripe; }
split_separate() { split_restripe; }

start_reencode() { start_restripe "$1"; }
merge_reencode() { convert_cluster 12+3 --reencode; }
split_reencode() { convert_cluster 6+3 --reencode; }

start_other() { start_cluster other "$1"; }
merge_other() { merge_restripe; }
split_other() { split_restripe; }
