# shellcheck shell=bash
# Each system defines these functions:
#   start_SYSTEM wide|narrow    starts it so that new objects have that profile, and sets $endpoints
#   merge_SYSTEM, split_SYSTEM  convert the data set to the wide profile and back, after a narrow start
# and optionally prepare_SYSTEM_conversion, which is not timed.

readonly bucket=bench conversion_object_mib=16

run_bench() { run_in_sandbox "$work_directory/restripe" bench "$@" --endpoints "$endpoints" --bucket "$bucket" --concurrency "$concurrency"; }

# record_result COLUMN_GROUP JSON... merges the objects into one line of the results.
record_result() {
	jq -c --slurp --arg system "$system" --arg name "$1" 'add + {$system, $name}' <<<"${*:2}" >>"$work_directory/results"
}

# A system may accept connections before it accepts writes; bench load retries.
start_system() {
	"start_$system" "$@"
	wait_until run_bench load --prefix ready/ --size 4KiB --count "$concurrency"
}

measure_throughput() {
	start_system wide
	local size_kib
	for size_kib in 4 1024 16384; do measure_object_size "$size_kib"; done
}

# estimate_put_count SIZE_KIB warms the system up, and prints how many puts take $duration_seconds, within $size_mib.
estimate_put_count() {
	local max_count=$((size_mib * 1024 / $1))
	run_bench run --json --mix put --size "${1}KiB" --duration 1s --requests $((max_count / 4)) --read-back=false --clean-up=false |
		jq "[.measurements[0].operations_per_second * $duration_seconds | ceil, $max_count] | min"
}

# The puts are a bench load, so that all of them are verified outside the measurement, and the gets then read them.
measure_object_size() {
	local count counters report
	count=$(estimate_put_count "$1")
	local data_set=(--prefix "$1/" --size "${1}KiB" --count "$count")
	sync --file-system "$stage_directory"
	counters=$(read_counters)
	report=$(run_bench load --json "${data_set[@]}")
	record_result "put $1" "$(subtract_counters "$counters")" "$(jq '{count: .object_count, bytes, refusal_count, seconds: .duration_seconds}' <<<"$report")"

	run_bench verify "${data_set[@]}"
	counters=$(read_counters)
	report=$(run_bench run --json --mix get --duration "${duration_seconds}s" "${data_set[@]}")
	record_result "get $1" "$(subtract_counters "$counters")" \
		"$(jq '(.measurements[0] | {count, bytes}) + {refusal_count, seconds: .duration_seconds}' <<<"$report")"
}

get_conversion_count() { echo $((size_mib / conversion_object_mib)); }

measure_conversion() {
	start_system narrow
	run_bench load "${large_data_set[@]}"
	convert_data_set '' "${large_data_set[@]}"
}

# convert_data_set NAME_PREFIX DATA_SET_FLAG... times a merge and a split. Their size is the live bytes that it verifies.
convert_data_set() {
	local direction counters live_bytes start_time end_time
	for direction in merge split; do
		if declare -F "prepare_${system}_conversion" >/dev/null; then "prepare_${system}_conversion"; fi
		evict_page_cache
		counters=$(read_counters)
		start_time=$EPOCHREALTIME
		"${direction}_$system"
		end_time=$EPOCHREALTIME
		counters=$(subtract_counters "$counters" | jq -c ".seconds = $end_time - $start_time")
		live_bytes=$(run_bench verify --json "${@:2}" | jq -c '{bytes}')
		record_result "$1$direction" "$counters" "$live_bytes"
	done
}

# rewrite_objects STORAGE_CLASS copies each object of the data set onto itself, which is how S3 changes its class.
rewrite_objects() {
	local response_count
	# CopyObject can fail after the status 200, so this counts the results.
	response_count=$(seq -f "/$bucket/data/%08.0f" 0 $(($(get_conversion_count) - 1)) |
		run_in_sandbox xargs -P "$concurrency" -I OBJECT curl --silent --show-error --fail --noproxy '*' --request PUT \
			--aws-sigv4 "aws:amz:$AWS_REGION:s3" --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
			--header 'Content-Length: 0' --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
			--header 'x-amz-copy-source: OBJECT' --header "x-amz-storage-class: $1" "${endpoints}OBJECT" |
		grep -o '</CopyObjectResult>' | wc -l)
	((response_count == $(get_conversion_count))) || exit_with_error "$response_count of $(get_conversion_count) copies to $1 succeeded"
}

# run_fio OPTION... prints the totals of the fio jobs. Their buffers are in huge pages, because
# a virtual disk's queue can have room for only 256 memory segments; see journal/split-speed.md.
run_fio() {
	GLIBC_TUNABLES=glibc.malloc.hugetlb=1 run_in_sandbox fio --directory="$stage_directory/data" --group_reporting --output-format=json "$@" | jq '.jobs[0]'
}

# measure_disk_rates BLOCK_SIZE QUEUE_DEPTH JOB_COUNT prints the bytes per second of writes, of reads, of both at once
# in the proportion of a split (as logical bytes), and of the deletion of the files that this last run has written.
measure_disk_rates() {
	local options=(--ioengine=libaio --direct=1 "--bs=$1" "--iodepth=$2" "--numjobs=$3" --end_fsync=1) job_kib=$((size_mib * 1024 / $3)) start_time
	run_fio "${options[@]}" --name=data --rw=write "--size=${job_kib}K" | jq '{write: .write.bw_bytes}'
	run_fio "${options[@]}" --name=data --rw=read "--size=${job_kib}K" | jq '{read: .read.bw_bytes}'
	run_fio "${options[@]}" --name=data --rw=read "--size=$((job_kib / 2))K" --name=parity --rw=write "--size=$((job_kib / 4))K" |
		jq '{mixed: (.write.io_bytes * 4 * 1000 / ([.read.runtime, .write.runtime] | max))}'
	start_time=$EPOCHREALTIME
	run_in_parallel rm "$stage_directory"/data/parity.*
	jq -n "{unlink: ($((size_mib << 18)) / ($EPOCHREALTIME - $start_time))}"
	rm "$stage_directory"/data/data.*
}

# A limit is an upper bound, so each disk rate is the highest of several settings.
measure_limits() {
	local rates_file=$stage_directory/logs/disk-rates disk_rates sync_rate network_rate
	{
		measure_disk_rates 1M 8 16
		measure_disk_rates 4M 4 4
		measure_disk_rates 2M 16 8
	} >"$rates_file"
	disk_rates=$(jq -c --slurp 'map(to_entries[]) | group_by(.key) | map(max_by(.value)) | from_entries' "$rates_file")
	sync_rate=$(run_fio --name=sync --rw=write --bs=4K --fdatasync=1 --fallocate=none --size=64M "--numjobs=$concurrency" --runtime=2 | jq .write.iops)
	start_daemon iperf iperf --server --bind 127.0.0.1 --len 1M
	wait_until grep -q listening "$stage_directory/logs/iperf.log"
	network_rate=$(run_in_sandbox iperf --client 127.0.0.1 --len 1M --parallel 16 --time 2 --format b | awk '/SUM/ { printf "%.0f", $(NF - 1) / 8 }')
	record_result limits "$disk_rates" "{\"sync\": $sync_rate, \"network\": $network_rate}"
}

print_results() {
	echo "$(nproc) cores; concurrency $concurrency; $size_mib MiB; conversion and repair from a cold cache; $SECONDS s"
	jq --raw-output --slurp --from-file "$repository/bench/lib/table.jq" "$work_directory/results"
}
