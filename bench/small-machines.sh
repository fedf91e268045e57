#!/usr/bin/env bash
# Two splits on machines that are too small for their work. Needs root, jq and a built restripe.
set -euo pipefail

usage='Usage: small-machines.sh crowded|packets BINARY [OUTPUT_DIRECTORY]

  crowded   20 nodes, with their gateways and metadata servers, share the core $CORE (default 0). Open-loop clients on the
            other cores send $RATE (40) requests/s: without a wave, through a split of $SIZE_MIB (1024) MiB, and through a merge.
            Fails if a request is refused, a node counts as lost, or a wave does not end
  packets   33 nodes split $SIZE_MIB (1536) MiB at a cap of 1.25 MB/s. Prints the packets per MiB sent, and the share of the cap
            in the busiest second of any node, from the counters of the kernel

OUTPUT_DIRECTORY keeps the reports and the logs of the nodes.'
[[ $# -ge 2 && ($1 == crowded || $1 == packets) ]] || {
	echo "$usage" >&2
	exit 2
}

bench_directory=$(dirname "$(realpath "$0")")
work_directory=$(mktemp -d)
stage_directory=$work_directory/stage namespace=restripe-small-$$
output_directory=${3:-$work_directory/output}
# shellcheck source=bench/lib/sandbox.sh
source "$bench_directory/lib/sandbox.sh"
# shellcheck source=bench/lib/restripe.sh
source "$bench_directory/lib/restripe.sh"

clean_up() {
	cp -r "$stage_directory/data/logs" "$output_directory" || true
	destroy_sandbox
	rm -rf "$work_directory"
}

run_bench() { run_admin bench "$1" --cluster "$stage_directory/data/cluster.json" "${@:2}"; }

count_node_ticks() { list_node_pids true | while read -r pid; do cat "/proc/$pid/stat"; done | awk '{ ticks += $14 + $15 } END { print ticks }'; }

# measure_clients NAME COMMAND... reports the requests that arrive while COMMAND runs.
measure_clients() {
	local client_pid start_time=$SECONDS start_ticks
	start_ticks=$(count_node_ticks)
	nsenter "--net=/run/netns/$namespace" "$server_binary" bench run --cluster "$stage_directory/data/cluster.json" "${small_data_set[@]}" \
		--rate "${RATE:-40}" --mix get:9,put:1 --duration 1h --series "$output_directory/$1.csv" >"$output_directory/$1.txt" 2>&1 &
	client_pid=$!
	"${@:2}" >"$output_directory/$1-command.txt" 2>&1 || exit_status=1
	echo "== $1: $((SECONDS - start_time)) s; the nodes used $((($(count_node_ticks) - start_ticks) * 100 / $(getconf CLK_TCK) / (SECONDS - start_time)))% of the core"
	kill -INT "$client_pid"
	wait "$client_pid" || exit_status=1
	cat "$output_directory/$1.txt"
	grep -q ' 0 refusals' "$output_directory/$1.txt" || exit_status=1
}

count_state_changes() { cat "$stage_directory"/data/logs/*.log | grep -c "msg=\"node changed\".* state=$1 " || true; }

measure_crowded() {
	local pid exit_status=0 small_data_set=(--prefix small/ --size 48KiB-256KiB --count 500)
	local large_data_set=(--size 12MiB --total "${SIZE_MIB:-1024}MiB")
	# `dev up` would choose 2 on one core. The data is loaded on all cores, which saves minutes.
	GOMAXPROCS=2 start_cluster restripe wide --nodes 20 --conversion-cap 10% --volume-size 64MiB
	run_bench load "${large_data_set[@]}" >/dev/null
	run_bench load "${small_data_set[@]}" >/dev/null
	for pid in $(list_node_pids true); do taskset --all-tasks --cpu-list --pid "${CORE:-0}" "$pid" >/dev/null; done
	measure_clients idle sleep 15
	measure_clients split convert_cluster 6+3
	measure_clients merge convert_cluster 12+3
	echo "nodes marked as down: $(count_state_changes down); as lost: $(count_state_changes lost)"
	((exit_status == 0 && $(count_state_changes lost) == 0))
}

count_packets() { run_in_sandbox cat /proc/net/dev | awk '$1 == "lo:" { print $3 }'; }

sample_sockets() { run_in_sandbox "$work_directory/socketrate" "$(query_manifest '[.nodes[].pid] | join(",")')" "$@"; }

measure_packets() {
	local idle_count wave_count
	go build -C "$bench_directory" -o "$work_directory/socketrate" ./socketrate
	start_cluster restripe wide --nodes 33 --racks 11 --conversion-cap 10% --link-bandwidth 100Mbit --volume-size 64MiB
	run_in_sandbox ip link set lo mtu 60000
	run_bench load --size 12MiB --total "${SIZE_MIB:-1536}MiB" >/dev/null
	sleep 10
	idle_count=$(count_packets)
	sample_sockets sleep 10 >"$output_directory/idle.json"
	idle_count=$(($(count_packets) - idle_count))
	wave_count=$(count_packets)
	sample_sockets sh -c '"$0" convert --all --wait --to 6+3 --json >"$1"' "$server_binary" "$output_directory/convert.json" >"$output_directory/wave.json"
	wave_count=$(($(count_packets) - wave_count))
	jq -rn --slurpfile idle "$output_directory/idle.json" --slurpfile wave "$output_directory/wave.json" --slurpfile convert "$output_directory/convert.json" "
		def get_cap_share: map(.max_bytes_in_second) | max / 1250000 * 1000 | round / 10;
		\"idle: \\($idle_count / \$idle[0].seconds | round) packets/s; busiest second \\(\$idle[0] | .sent + .received | get_cap_share)% of the cap\",
		\"split: \\(\$wave[0].seconds | round) s, \\($wave_count * 1048576 / \$convert[0].measured.network_bytes | round) packets per MiB\",
		\"busiest second: sent \\(\$wave[0].sent | get_cap_share)%, received \\(\$wave[0].received | get_cap_share)% of the cap\""
}

mkdir -p "$output_directory"
output_directory=$(realpath "$output_directory")
cp "$2" "$work_directory/restripe"
trap clean_up EXIT
create_sandbox
"measure_$1"
