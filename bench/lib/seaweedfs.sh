# shellcheck shell=bash
# One master, 14 volume servers and one filer with S3. SeaweedFS always writes replicas, here 2. Its nearest
# equivalent of a merge encodes them as 10+4, and that of a split decodes 10+4 to one copy.

readonly seaweedfs_master=127.0.0.1:9333 seaweedfs_server_count=14

# run_weed_shell COMMAND
run_weed_shell() { printf '%s\n' lock "$1" unlock | run_in_sandbox weed shell "-master=$seaweedfs_master" -filer=127.0.0.1:8888; }

has_all_volume_servers() {
	fetch_url "http://$seaweedfs_master/dir/status" | jq -e "[.. | .Url? // empty] | length == $seaweedfs_server_count" | grep -q true
}

start_seaweedfs() {
	local index
	endpoints=http://127.0.0.1:8333
	jq -n '{identities: [{name: "compare", actions: ["Admin"],
		credentials: [{accessKey: env.AWS_ACCESS_KEY_ID, secretKey: env.AWS_SECRET_ACCESS_KEY}]}]}' >"$stage_directory/identities.json"
	mkdir "$stage_directory"/data/{master,filer}
	start_daemon master weed -logdir=logs master -ip=127.0.0.1 -mdir=data/master -peers=none -telemetry=false \
		-defaultReplication=010 -volumeSizeLimitMB=1024
	for index in $(seq "$seaweedfs_server_count"); do
		mkdir "$stage_directory/data/volume$index"
		start_daemon "volume$index" weed -logdir=logs volume -ip=127.0.0.1 "-port=$((8000 + index))" "-master=$seaweedfs_master" \
			"-dir=data/volume$index" "-rack=rack$index" -max=32
	done
	start_daemon filer weed -logdir=logs filer -ip=127.0.0.1 "-master=$seaweedfs_master" -defaultStoreDir=data/filer \
		"-localSocket=$stage_directory/filer.sock" -s3 -s3.config=identities.json -s3.port.iceberg=0 "-s3.localSocket=$stage_directory/s3.sock"
	wait_until has_all_volume_servers
	wait_until fetch_url "$endpoints"
	run_weed_shell 'fs.configure -locationPrefix=/buckets/ -fsync -apply'
}

# The master selects volumes by the sizes in the heartbeats, which are 5 s apart.
prepare_seaweedfs_conversion() { sleep 6; }

# check_no_large_files NAME_PATTERN fails if data was left unconverted, because weed shell exits with 0 after an error.
check_no_large_files() {
	local files
	files=$(find "$stage_directory"/data/volume* -name "$1" -size +1M)
	[[ -z $files ]] || exit_with_error "files were not converted: $files"
}

merge_seaweedfs() {
	run_weed_shell "ec.encode -collection=$bucket -quietFor=0s -fullPercent=0.001"
	check_no_large_files '*.dat'
}

split_seaweedfs() {
	run_weed_shell "ec.decode -collection=$bucket"
	check_no_large_files '*.ec[0-9][0-9]'
}
