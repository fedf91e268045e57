#!/usr/bin/env bash
# The steps of the cohort run in journal/scale-figures.md. Run each step on the machines that its description names.
set -euo pipefail

usage='Usage: cohort.sh STEP ARGUMENTS...

  deploy HOST...    Anywhere. Writes $DEPLOYMENT, which every machine then needs. The first 4 hosts are gateways,
                    the next 8 metadata servers, and the others have 4 storage nodes each, in 33 racks
  start HOST        On every machine. Starts its nodes, and samples its processor and network once a second
  init [FLAG...]    On one gateway. The flags are passed to `restripe init`
  load INDEX        On each gateway, with INDEX from 0 to 3. Writes a quarter of the data
  pack              On one gateway. Packs the small objects, as the pack delay would
  measure INDEX NAME SECONDS [PROFILE]
                    On each gateway at once. Measures reads for SECONDS, or else through a conversion to PROFILE,
                    and for at least SECONDS, and until the cluster is healthy
  verify INDEX      On each gateway. Reads its quarter of the data back
  usage START END   On any machine. Prints its mean load between two Unix times

Environment: RESTRIPE (the binary), DEPLOYMENT, DATA_DIRECTORY, OUTPUT_DIRECTORY, and optionally LINK_BANDWIDTH (400Mbit).
The data is scaled to the number of storage machines: 114 GiB for 198.'

readonly gateway_count=4 metadata_count=8 rack_count=33 reference_machine_count=198
export RESTRIPE_CONFIG=${DEPLOYMENT:?$usage}/admin.yaml
export RESTRIPE_ACCESS_KEY=COHORTRUNACCESSKEY00 RESTRIPE_SECRET_KEY=cohort-run-secret-key-for-test-data-only
export AWS_ACCESS_KEY_ID=$RESTRIPE_ACCESS_KEY AWS_SECRET_ACCESS_KEY=$RESTRIPE_SECRET_KEY
readonly endpoint=(--endpoints http://127.0.0.1:9000)

# Prints $1 times the share that this deployment has of the reference run's storage machines, rounded up.
scale_to_cluster() {
	local machine_count
	machine_count=$(grep -c 'roles=storage' "$DEPLOYMENT/hosts.txt")
	echo $((($1 * machine_count + reference_machine_count - 1) / reference_machine_count))
}

print_large_flags() { echo "--prefix large$1/ --seed $(($1 + 1)) --size 12MiB --count $(scale_to_cluster 1878)"; }
print_small_flags() { echo "--prefix small$1/ --seed $(($1 + 1)) --size 48KiB-256KiB:60,256KiB-1MiB:40 --count $(scale_to_cluster 20000)"; }

run_deploy() {
	local index=0 host rack
	mkdir -p "$DEPLOYMENT"
	for host; do
		rack=rack=r$((index % rack_count))
		if ((index < gateway_count)); then
			echo "$host rack=gateways roles=gateway disks=$DATA_DIRECTORY/0"
		elif ((index < gateway_count + metadata_count)); then
			echo "$host $rack roles=metadata disks=$DATA_DIRECTORY/0"
		else
			echo "$host $rack roles=storage disks=$DATA_DIRECTORY/0,$DATA_DIRECTORY/1,$DATA_DIRECTORY/2,$DATA_DIRECTORY/3"
		fi
		index=$((index + 1))
	done >"$DEPLOYMENT/hosts.txt"
	"$RESTRIPE" deploy --dir "$DEPLOYMENT" --link-bandwidth "${LINK_BANDWIDTH:-400Mbit}" "$DEPLOYMENT/hosts.txt"
}

# Each line has the time, the busy and total processor ticks, and the bytes and packets received and sent on the interface $1.
sample_machine() {
	local user nice system idle iowait irq softirq counter value line
	while sleep 1; do
		read -r _ user nice system idle iowait irq softirq _ </proc/stat
		line="$EPOCHREALTIME $((user + nice + system + irq + softirq)) $((user + nice + system + irq + softirq + idle + iowait))"
		for counter in rx_bytes rx_packets tx_bytes tx_packets; do
			read -r value <"/sys/class/net/$1/statistics/$counter"
			line+=" $value"
		done
		echo "$line"
	done
}

run_start() {
	local config peer_address interface
	for config in "$DEPLOYMENT/hosts/$1"/*.yaml; do
		"$RESTRIPE" server --config "$config" >>"$OUTPUT_DIRECTORY/$(basename "$config" .yaml).log" 2>&1 &
	done
	peer_address=$(getent ahostsv4 "$(awk -v self="$1" '$1 != self { print $1; exit }' "$DEPLOYMENT/hosts.txt")" | awk 'NR == 1 { print $1 }')
	interface=$(ip route get "$peer_address" | sed -n 's/.* dev \([^ ]*\).*/\1/p')
	sample_machine "$interface" >>"$OUTPUT_DIRECTORY/samples.txt" 2>&1 &
}

run_init() {
	"$RESTRIPE" init --profile 12+3 --tablets "$(scale_to_cluster 14)" --volume-size 256MiB --repair-delay 30s "$@" >/dev/null
	"$RESTRIPE" wait healthy
}

# shellcheck disable=SC2046 # The flags are separate words.
run_load() {
	"$RESTRIPE" bench load "${endpoint[@]}" --concurrency 12 $(print_large_flags "$1")
	"$RESTRIPE" bench load "${endpoint[@]}" --concurrency 32 $(print_small_flags "$1")
}

run_pack() {
	local start_time=$EPOCHSECONDS
	"$RESTRIPE" gc --wait
	echo "pack: from $start_time to $EPOCHSECONDS"
}

# shellcheck disable=SC2046
run_verify() {
	"$RESTRIPE" bench verify "${endpoint[@]}" --concurrency 12 $(print_large_flags "$1")
	"$RESTRIPE" bench verify "${endpoint[@]}" --concurrency 32 $(print_small_flags "$1")
}

# shellcheck disable=SC2046
run_measure() {
	local prefix=$OUTPUT_DIRECTORY/$2 start_time=$EPOCHSECONDS client_id timer_id
	"$RESTRIPE" bench run "${endpoint[@]}" $(print_small_flags "$1") --rate 150 --mix get:140,put:10 --put-size 512KiB \
		--duration 1h --series "$prefix.csv" >"$prefix.txt" 2>&1 &
	client_id=$!
	sleep "$3" &
	timer_id=$!
	if (($# > 3)); then
		"$RESTRIPE" convert --to "$4" --all --wait --json >"$prefix.json" 2>"$prefix.log" || tail -n 1 "$prefix.log"
	fi
	wait "$timer_id"
	"$RESTRIPE" wait healthy --timeout 10m >/dev/null || true
	echo "$2: from $start_time to $EPOCHSECONDS"
	kill -INT "$client_id"
	wait "$client_id" || echo "the client has failed"
	cat "$prefix.txt"
}

run_usage() {
	awk -v start="$1" -v end="$2" '
		$1 >= start && $1 <= end { if (!count++) split($0, first); split($0, last) }
		END {
			seconds = last[1] - first[1]
			printf "cpu %.0f%%, received %.2f MB/s in %.0f packets/s, sent %.2f MB/s in %.0f packets/s\n", 100 * (last[2] - first[2]) / (last[3] - first[3]),
				(last[4] - first[4]) / seconds / 1e6, (last[5] - first[5]) / seconds, (last[6] - first[6]) / seconds / 1e6, (last[7] - first[7]) / seconds
		}' "$OUTPUT_DIRECTORY/samples.txt"
}

case ${1:-} in
deploy | start | init | load | pack | verify | measure | usage) "run_$1" "${@:2}" ;;
*)
	echo "$usage" >&2
	exit 2
	;;
esac
