# shellcheck shell=bash
# Measurements of waves and repairs without client load. They need a restripe cluster.

readonly node_count=18 conversion_cap_percent=10

# get_slow_link_mbit prints the link bandwidth at which the cap allows a nested split of $size_mib in half of $run_seconds.
get_slow_link_mbit() {
	echo $((((size_mib << 20) * 2 / 3) * 8 * 100 * 2 / (node_count * conversion_cap_percent * run_seconds * 1000000) + 1))
}

start_slow_link_system() { start_system wide --conversion-cap "$conversion_cap_percent%" --link-bandwidth "$(get_slow_link_mbit)Mbit"; }

sample_sockets() { run_in_sandbox "$work_directory/socketrate" "$(query_manifest '[.nodes[].pid] | join(",")')" "$@"; }

measure_cap() {
	local idle wave
	start_slow_link_system
	run_bench load "${large_data_set[@]}"
	idle=$(sample_sockets sleep 2)
	wave=$(sample_sockets "$server_binary" convert --all --wait --to 6+3)
	run_bench verify "${large_data_set[@]}"
	record_result cap "$wave" "{\"idle\": $idle, \"cap\": $(($(get_slow_link_mbit) * 1000000 * conversion_cap_percent / 800))}"
}

# measure_shape large|small|large-deleted|small-deleted|large-quarter
measure_shape() {
	local data_set=("${large_data_set[@]}")
	[[ $1 != small* ]] || data_set=(--size 64KiB-512KiB --total "${size_mib}MiB")
	[[ $1 != *quarter ]] || data_set=(--size "${conversion_object_mib}MiB" --count $(($(get_conversion_count) / 4)))
	start_system narrow
	run_bench load "${data_set[@]}"
	if [[ $1 == *deleted ]]; then
		data_set+=(--deleted 75%)
		run_bench delete "${data_set[@]}"
		run_admin gc --wait
	fi
	convert_data_set "$1 " "${data_set[@]}"
}

# wait_for_status JQ_CONDITION polls faster than wait_until, because the time of its return is measured.
wait_for_status() { poll_seconds=0.01 wait_until check_status "$1"; }

measure_repair() {
	local lost_bytes directory node counters lost_time end_time
	start_system wide --repair-cap 100% --repair-delay 3s
	run_bench load "${large_data_set[@]}"
	evict_page_cache
	read -r lost_bytes directory < <(query_manifest '.nodes[] | select(.roles | index("gateway") | not).shard_directory' | xargs -d '\n' du -s -B1 | sort -rn)
	node=$(basename "${directory%/*}")
	signal_nodes KILL ".name == \"$node\""
	wait_for_status ".nodes[] | select(.name == \"$node\").state != \"up\""
	counters=$(read_counters)
	wait_for_status ".nodes[] | select(.name == \"$node\").state == \"lost\""
	lost_time=$EPOCHREALTIME
	wait_for_status '.min_fault_tolerance == 3'
	end_time=$EPOCHREALTIME
	counters=$(subtract_counters "$counters")
	run_admin wait healthy
	run_bench verify "${large_data_set[@]}"
	record_result repair "$counters" "$(jq -n "{seconds: ($end_time - $lost_time), bytes: $lost_bytes}")"
}
