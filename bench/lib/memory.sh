# shellcheck shell=bash
# Peak resident memory, from VmHWM. Of 21 nodes, 3 are gateways, 15 have storage and metadata, and 3 have only storage.

readonly upload_count=256 overload_factor=4

reset_peak_memory() {
	local pid
	for pid in $(list_node_pids true); do echo 5 >"/proc/$pid/clear_refs"; done
}

# read_peak_memory JQ_NODE_CONDITION prints the highest peak in MiB. It fails if one of these nodes has exited.
read_peak_memory() {
	local pid kibibytes max_kibibytes=0
	for pid in $(list_node_pids "$1"); do
		kibibytes=$(awk '$1 == "VmHWM:" { print $2 }' "/proc/$pid/status")
		[[ -n $kibibytes ]] || exit_with_error "the node with PID $pid has exited"
		max_kibibytes=$((kibibytes > max_kibibytes ? kibibytes : max_kibibytes))
	done
	echo $((max_kibibytes / 1024))
}

# record_peak_memory PHASE [JSON...]
record_peak_memory() {
	local gateway metadata storage
	gateway=$(read_peak_memory '.roles | index("gateway")')
	metadata=$(read_peak_memory '.roles == ["storage", "metadata"]')
	storage=$(read_peak_memory '.roles == ["storage"]')
	record_result "memory $1" "{\"gateway\": $gateway, \"metadata\": $metadata, \"storage\": $storage}" "${@:2}"
	reset_peak_memory
}

measure_memory() {
	local data_set=(--size "$((size_mib * 1024 / upload_count))KiB" --count "$upload_count") peak_rate report
	start_system wide --nodes 21
	endpoints=${endpoints%%,*} concurrency=$upload_count run_bench load "${data_set[@]}"
	record_peak_memory uploads

	evict_page_cache
	"split_$system"
	"merge_$system"
	record_peak_memory waves
	run_bench verify "${data_set[@]}"

	load_mixed_data_set $((size_mib / 8))
	peak_rate=$(find_peak_rate)
	rate=$((peak_rate * overload_factor))
	reset_peak_memory
	report=$(run_open_loop $((duration_seconds * 2)) --request-timeout 10s)
	record_peak_memory overload "$report" "{\"rate\": $rate}"
}
