#!/usr/bin/env bash
# Runs all steps of the site run at a small size, with a network namespace for each machine. Needs root.
set -euo pipefail

if (($# < 2)); then
	echo 'Usage: rehearse.sh BINARY NEW_DIRECTORY [FLAG OF DEPLOY...]

The nodes are in memory, and NEW_DIRECTORY receives the deployment, the records and the report.
Environment: MACHINE_COUNT (34), and RACK_LOSS (partition or pause).' >&2
	exit 2
fi
if [[ -z ${IS_REHEARSAL_SANDBOX:-} ]]; then
	IS_REHEARSAL_SANDBOX=1 exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
fi

readonly directory=$2 last_index=$((${MACHINE_COUNT:-34} - 1))
readonly site=("$(dirname "$0")/run.py" --deployment "$directory/deployment")
export GOMAXPROCS=2

create_machines() {
	local index
	mkdir "$directory" "$directory/data"
	mount -t tmpfs tmpfs /run
	mount -t tmpfs tmpfs "$directory/data"
	ip link add name switch up type bridge
	echo '127.0.0.1 localhost' >/run/hosts
	for index in $(seq 0 $last_index); do
		ip netns add "machine$index"
		ip link add name "port$index" up master switch type veth peer name eth0 netns "machine$index"
		ip -n "machine$index" address add "192.0.2.$((index + 1))/24" dev eth0
		ip -n "machine$index" link set eth0 up
		ip -n "machine$index" link set lo up
		echo "192.0.2.$((index + 1)) machine$index" >>/run/hosts
		mkdir "$directory/data/$index"
		mount -t tmpfs -o size=8g tmpfs "$directory/data/$index"
	done
	mount --bind /run/hosts /etc/hosts
	# All namespaces share the kernel's limit of 1,024 learned neighbours, and permanent ones do not count.
	for index in $(seq 0 $last_index); do
		ip -n "machine$index" link set eth0 address "$(printf '02:00:00:00:00:%02x' "$index")"
		for other in $(seq 0 $last_index); do
			printf 'neighbour add 192.0.2.%d lladdr 02:00:00:00:00:%02x dev eth0\n' $((other + 1)) "$other"
		done | ip -n "machine$index" -batch -
	done
}

# Runs a step on all machines at once. The argument OUTPUT stands for each machine's output directory.
run_step() {
	local index process_id process_ids=() status=0
	echo "== $(date +%T) $*"
	for index in $(seq 0 $last_index); do
		ip netns exec "machine$index" "${site[@]}" --index "$index" --data-directory "$directory/data/$index" \
			"${@/#OUTPUT/$directory/output/$index}" 2>&1 | sed "s/^/machine$index: /" &
		process_ids+=($!)
	done
	for process_id in "${process_ids[@]}"; do
		wait "$process_id" || status=1
	done
	return $status
}

lose_rack() {
	local index
	if [[ ${RACK_LOSS:-partition} == pause ]]; then
		run_step pause-rack 5
		return
	fi
	(
		sleep 5
		for index in ${lost_rack#*: }; do ip link set "port$index" nomaster; done
	) &
}

create_machines
# shellcheck disable=SC2046 # The names are separate words.
lost_rack=$("${site[@]}" deploy --binary "$1" --gateways 2 --metadata-servers 14 --racks 17 --nodes-per-machine 2 \
	--link-mbit 400 --volume-size 24MiB --buckets 20 --data-factor 0.008 --rate-factor 0.2 --window 12 "${@:3}" \
	$(seq -f machine%g 0 $last_index))
run_step start && run_step calibrate && run_step load && run_step clients &&
	run_step phase baseline packing gc baseline split merge uncapped-split uncapped-merge && run_step show 60 &&
	run_step paired 48 && run_step phase merge &&
	lose_rack && run_step phase rack-loss && run_step finish && run_step overload 1 2 4 || echo 'a step has failed' >&2
run_step collect OUTPUT >/dev/null
run_step stop
"${site[@]}" report "$directory/output" | tee "$directory/report.md"
