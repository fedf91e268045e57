# shellcheck shell=bash
# Open-loop latency at half of the peak rate, with waves and faults. The gateways are in racks r0 to r2, which no fault affects.

readonly mixed_sizes=4KiB-64KiB:70,64KiB-1MiB:29,2MiB-16MiB:1 operation_mix=get:90,put:7,delete:3
readonly faulty_node='.name == "n17"' faulty_rack='.rack == "r5"'

# load_mixed_data_set SIZE_MIB sets $mixed_data_set.
load_mixed_data_set() {
	mixed_data_set=(--prefix mixed/ --size "$mixed_sizes" --total "${1}MiB")
	run_bench load "${mixed_data_set[@]}"
}

run_mixed_traffic() { run_bench run --json --mix "$operation_mix" "${mixed_data_set[@]}" "$@"; }

find_peak_rate() {
	concurrency=$((concurrency * 2)) run_mixed_traffic --duration "${duration_seconds}s" |
		jq '[.measurements[] | select(.size_class == "all").operations_per_second] | add | ceil'
}

# prepare_latency_runs sets $rate. The peak is measured once per system, so that its runs are comparable.
prepare_latency_runs() {
	load_mixed_data_set "$size_mib"
	local peak_rate peak_file=$work_directory/peak-$system
	[[ -z $rate ]] || return 0
	[[ -s $peak_file ]] || find_peak_rate >"$peak_file"
	peak_rate=$(<"$peak_file")
	rate=$(((peak_rate + 1) / 2))
}

# run_open_loop SECONDS [FLAG...]
run_open_loop() { concurrency=4096 run_mixed_traffic --rate "$rate" --duration "${1}s" "${@:2}"; }

get_wave_traffic() { run_admin convert status --json | jq -c '{wave_id, bytes: .measured.network_bytes}'; }

# repeat_waves appends each wave's direction and traffic to $1. It repeats a wave that has failed, as an operator would.
repeat_waves() {
	local direction
	while true; do
		for direction in split merge; do
			until "${direction}_$system"; do
				echo '"failed"' >>"$1"
				sleep 1
			done
			echo "\"$direction\" $(get_wave_traffic)" >>"$1"
		done
	done
}

# Each fault starts after a quarter of the run. A paused or slow node recovers after three quarters.
inject_waves() { :; }
inject_rack() { signal_nodes KILL "$faulty_rack"; }

inject_paused() {
	signal_nodes STOP "$faulty_node"
	sleep $((run_seconds / 2))
	signal_nodes CONT "$faulty_node"
}

inject_slow() {
	local pid deadline=$((SECONDS + run_seconds / 2))
	pid=$(list_node_pids "$faulty_node")
	while ((SECONDS < deadline)); do
		kill -STOP "$pid"
		sleep 0.18
		kill -CONT "$pid"
		sleep 0.02
	done
}

inject_leader() {
	local leader
	leader=$(run_admin status --json | jq -e '[.nodes[] | select(.roles | index("gateway")).name] as $gateways
		| first(.tablets[] | select(.id > 0).leader | select(. and (IN($gateways[], "") | not)))') ||
		exit_with_error "no object tablet has a leader without the gateway role"
	signal_nodes KILL ".name == $leader"
}

# measure_latency waves|paused|slow|leader|rack. The first also measures without a wave, each for half of $run_seconds.
measure_latency() {
	local seconds=$run_seconds wave_file=$stage_directory/logs/waves report fault_pid
	start_system wide --conversion-cap "$conversion_cap_percent%"
	prepare_latency_runs
	if [[ $1 == waves ]]; then
		seconds=$((run_seconds / 2))
		report=$(run_open_loop "$seconds")
		record_result "latency idle" "$report" "{\"rate\": $rate, \"waves\": []}"
	fi
	touch "$wave_file"
	repeat_waves "$wave_file" &
	(
		sleep $((seconds / 4))
		"inject_$1"
	) &
	fault_pid=$!
	# The read-back follows the measurement, so its waves are not counted.
	(
		sleep "$seconds"
		get_wave_traffic >>"$wave_file"
		jq -c --slurp --argjson seconds "$seconds" '{waves: map(strings),
			wave_rate: (map(objects) | group_by(.wave_id) | map(map(.bytes) | max) | add / $seconds)}' "$wave_file" >"$wave_file.json"
	) &
	report=$(run_open_loop "$seconds" --series "$stage_directory/logs/series.csv")
	wait "$fault_pid"
	wait $!
	record_result "latency $1" "$report" "$(<"$wave_file.json")" "{\"rate\": $rate}"
}

# measure_merge_fault KILL|STOP starts a merge after a quarter of the run, and then signals the 3 nodes without a gateway
# that lead the most object tablets.
measure_merge_fault() {
	local report_file=$stage_directory/logs/report.json traffic_pid faulty_nodes
	start_system narrow --conversion-cap "$conversion_cap_percent%"
	prepare_latency_runs
	run_open_loop "$duration_seconds" --read-back=false --clean-up=false >/dev/null
	run_open_loop "$run_seconds" --series "$stage_directory/logs/series.csv" >"$report_file" &
	traffic_pid=$!
	sleep $((run_seconds / 4))
	faulty_nodes=$(run_admin status --json | jq -c '[.tablets[] | select(.id > 0).leader] as $leaders
		| [.nodes[] | select(.roles | index("gateway") | not).name] | sort_by(. as $name | $leaders | map(select(. == $name)) | length) | .[-3:]')
	run_admin convert --all --to 12+3
	signal_nodes "$1" ".name | IN(${faulty_nodes}[])"
	wait "$traffic_pid"
	record_result "latency merge-$1" "$(<"$report_file")" "{\"waves\": [\"merge\"], \"rate\": $rate}"
}

# stop_traffic ends the measurement of the running load, which then prints its report.
stop_traffic() {
	local pid
	for pid in $(list_sandbox_pids); do
		if [[ $(tr '\0' ' ' <"/proc/$pid/cmdline") == "$work_directory/restripe bench run "* ]]; then kill -TERM "$pid"; fi
	done
}

# measure_split measures the speed of one capped split, and the latency from its start to its end.
measure_split() {
	local report_file=$stage_directory/logs/report.json traffic_pid start_time wave
	start_system wide --conversion-cap "$conversion_cap_percent%"
	prepare_latency_runs
	# A split sends no bytes for staged rows, so without packing the rate would depend on the age of the data set.
	run_admin gc --wait
	run_open_loop "$duration_seconds" --read-back=false --clean-up=false >/dev/null
	run_open_loop "$command_timeout_seconds" >"$report_file" &
	traffic_pid=$! start_time=$EPOCHREALTIME
	"split_$system"
	wave=$(get_wave_traffic | jq -c --argjson start "$start_time" '{waves: ["split"], wave_rate: (.bytes / (now - $start))}')
	stop_traffic
	wait "$traffic_pid"
	record_result "latency one-split" "$(<"$report_file")" "$wave" "{\"rate\": $rate}"
}

# sample_wave_traffic prints the Unix time and the cumulative network bytes of conversion and of repair, once a second.
sample_wave_traffic() {
	while sleep 1; do
		run_admin convert status --json | jq -r '[now, .measured.network_bytes, .repair.network_bytes] | @csv' || true
	done
}

# measure_plot runs one split on slow links, and kills a rack during it.
measure_plot() {
	local logs=$stage_directory/logs traffic_pid kill_time report
	start_slow_link_system
	prepare_latency_runs
	run_open_loop $((run_seconds * 2)) --series "$logs/series.csv" >"$logs/report.json" &
	traffic_pid=$!
	sleep $((run_seconds / 12))
	run_admin convert --all --to 6+3
	sample_wave_traffic >"$logs/wave.csv" &
	sleep $((run_seconds / 6))
	kill_time=$EPOCHREALTIME
	inject_rack
	wait "$traffic_pid"
	report=$(<"$logs/report.json")
	record_result "latency plot" "$report" "{\"rate\": $rate}"
	gnuplot -c "$repository/bench/lib/wave.gnuplot" "$logs/series.csv" "$logs/wave.csv" "$kill_time" \
		"Split of $size_mib MiB at $rate requests/s; $node_count nodes with $(get_slow_link_mbit) Mbit/s links" >"$output_directory/wave-$system.svg"
}
