# shellcheck shell=bash
# A stage runs in $stage_directory and in the network namespace $namespace, which has only a loopback interface.
# So no system can reach another host, and the counters of the namespace cover that system alone.

readonly command_timeout_seconds=300
export AWS_ACCESS_KEY_ID=compareaccess AWS_SECRET_ACCESS_KEY=comparesecretkey AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true

exit_with_error() {
	echo "compare.sh: $*" >&2
	exit 1
}

create_sandbox() {
	mkdir -p "$stage_directory"/{data,logs}
	ip netns add "$namespace"
	ip -n "$namespace" link set lo up
}

list_sandbox_pids() { ip netns pids "$namespace"; }

# kill_sandbox_processes succeeds if there was none left.
kill_sandbox_processes() {
	local pids
	mapfile -t pids < <(list_sandbox_pids)
	((${#pids[@]} > 0)) || return 0
	kill -KILL "${pids[@]}"
	return 1
}

destroy_sandbox() {
	if [[ -e /run/netns/$namespace ]]; then
		wait_until kill_sandbox_processes
		ip netns delete "$namespace"
	fi
	rm -rf "$stage_directory"
}

run_in_sandbox() { HOME=$stage_directory nsenter "--net=/run/netns/$namespace" timeout "$command_timeout_seconds" "$@"; }

# start_daemon LOG_NAME COMMAND...
start_daemon() {
	HOME=$stage_directory env --chdir="$stage_directory" setsid --fork nsenter "--net=/run/netns/$namespace" "${@:2}" \
		</dev/null >"$stage_directory/logs/$1.log" 2>&1
}

# run_in_parallel FUNCTION ARGUMENT... calls FUNCTION once per argument, and fails if one call does.
run_in_parallel() {
	local argument pid pids=()
	for argument in "${@:2}"; do
		"$1" "$argument" &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid"; done
}

wait_until() {
	local deadline=$((SECONDS + command_timeout_seconds))
	until "$@" >/dev/null 2>&1; do
		((SECONDS < deadline)) || exit_with_error "timeout after $command_timeout_seconds s: $*"
		sleep "${poll_seconds:-0.2}"
	done
}

fetch_url() { run_in_sandbox curl --silent --noproxy '*' --max-time 2 "$@"; }

# read_counters prints the time, and the CPU seconds, disk bytes and loopback bytes of the namespace, as JSON.
# Call it while no client runs in the namespace.
read_counters() {
	local pid files=()
	for pid in $(list_sandbox_pids); do files+=("/proc/$pid/stat" "/proc/$pid/io"); done
	run_in_sandbox cat "${files[@]}" /proc/net/dev | awk -v ticks_per_second="$(getconf CLK_TCK)" -v time="$EPOCHREALTIME" '
		/^[0-9]+ \(/ { sub(/.*\) /, ""); ticks += $12 + $13 }
		$1 == "read_bytes:" { read_bytes += $2 }
		$1 == "write_bytes:" { write_bytes += $2 }
		$1 == "lo:" { network_bytes = $2 }
		END { printf "{\"seconds\":%s,\"cpu_seconds\":%.2f,\"read_bytes\":%.0f,\"write_bytes\":%.0f,\"network_bytes\":%.0f}\n",
			time, ticks / ticks_per_second, read_bytes, write_bytes, network_bytes }'
}

# subtract_counters START_COUNTERS prints the increase of each counter.
subtract_counters() { read_counters | jq -c --argjson start "$1" 'with_entries(.value -= $start[.key])'; }

# evict_page_cache evicts only the files of this stage. Dirty pages cannot be evicted, so it syncs first.
evict_page_cache() {
	sync --file-system "$stage_directory"
	# A running system may delete a file between find and dd.
	find "$stage_directory/data" -type f -size +16k -print0 |
		xargs -0 -r -P 8 -I FILE dd if=FILE iflag=nocache count=0 status=none || true
}
