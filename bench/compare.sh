#!/usr/bin/env bash
# Runs the same loads against restripe and other S3 stores, one at a time, and prints one table. See bench/README.md.
set -euo pipefail
export LC_ALL=C
repository=$(cd "$(dirname "$0")/.." && pwd)
export PATH=$PATH:$repository/.cache/bench/bin
for library in "$repository"/bench/lib/*.sh; do
	# shellcheck source=/dev/null
	source "$library"
done

readonly all_systems=restripe,separate,reencode,other,ceph,minio,seaweedfs cluster_systems=restripe,separate,reencode,other
readonly default_measurements=limits,throughput,conversion cluster_measurements=cap,shapes,repair,memory,latency,split,paused,slow,leader,rack,merge-killed,merge-paused,plot
systems='' measurements=$default_measurements other_path='' size_mib=4096 duration_seconds=5 run_seconds=60 concurrency=32 rate=''
parent_directory=${TMPDIR:-/var/tmp} output_directory=$PWD

print_usage() {
	cat <<USAGE
Usage: bench/compare.sh [OPTION VALUE]...    (as root, after bench/install.sh)
  --systems LIST     of $all_systems; default: all that the measurements support
  --measure LIST     of $default_measurements (the default), and for restripe versions only
                     $cluster_measurements
  --other PATH       binary or source directory of the restripe version that runs as "other"
  --size-mib N       size of the converted data, and limit of each PUT load; default $size_mib
  --seconds N        duration of each throughput load; default $duration_seconds
  --run-seconds N    duration of a latency run; a capped split takes at least half of it; default $run_seconds
  --rate N           requests per second of the latency runs; default: half of the measured peak
  --output PATH      existing directory for the plot; default: the current directory
  --concurrency N    requests in flight; default $concurrency
  --directory PATH   existing directory on the disk to measure; default $parent_directory
USAGE
}

has_item() { [[ ,$1, == *,$2,* ]]; }

# check_list OPTION LIST ALLOWED_LIST
check_list() {
	local item
	for item in ${2//,/ }; do
		has_item "$3" "$item" || exit_with_error "$1 has the unknown name $item: expected some of $3"
	done
}

parse_options() {
	while (($# > 0)); do
		[[ $1 != --help ]] || { print_usage; exit 0; }
		[[ -n ${2:-} ]] || exit_with_error "option $1 needs a value: see --help"
		if has_item --size-mib,--seconds,--run-seconds,--rate,--concurrency "$1" && [[ ! $2 =~ ^[1-9][0-9]*$ ]]; then
			exit_with_error "$1 $2 must be a positive integer"
		fi
		case $1 in
		--systems) systems=$2 ;;
		--measure) measurements=$2 ;;
		--other) other_path=$(realpath -e "$2") ;;
		--size-mib) size_mib=$2 ;;
		--seconds) duration_seconds=$2 ;;
		--run-seconds) run_seconds=$2 ;;
		--rate) rate=$2 ;;
		--output) output_directory=$(realpath -e "$2") ;;
		--concurrency) concurrency=$2 ;;
		--directory) parent_directory=$(realpath -e "$2") ;;
		*) exit_with_error "unknown option $1: see --help" ;;
		esac
		shift 2
	done
	if [[ -z $systems ]]; then
		systems=restripe,other
		if has_item "$measurements" throughput || has_item "$measurements" conversion; then systems=$all_systems; fi
		[[ -n $other_path ]] || systems=${systems/,other/}
	fi
	check_list --systems "$systems" "$all_systems"
	check_list --measure "$measurements" "$default_measurements,$cluster_measurements"
	# The roofline of a repair follows from the limits.
	! has_item "$measurements" repair || measurements+=,limits
	((run_seconds >= 4)) || exit_with_error "--run-seconds $run_seconds must be at least 4"
	((size_mib >= 64)) || exit_with_error "--size-mib $size_mib must be at least 64"
	[[ -n $other_path ]] || ! has_item "$systems" other || exit_with_error "the system other needs --other PATH"
}

check_prerequisites() {
	((EUID == 0)) || exit_with_error "network namespaces need root"
	local program programs=(go curl ip jq nsenter)
	! has_item "$measurements" limits || programs+=(fio iperf)
	! has_item "$measurements" plot || programs+=(gnuplot)
	! has_item "$systems" ceph || programs+=(ceph-osd radosgw)
	! has_item "$systems" minio || programs+=(minio)
	! has_item "$systems" seaweedfs || programs+=(weed)
	for program in "${programs[@]}"; do
		command -v "$program" >/dev/null || exit_with_error "$program is not on PATH: run bench/install.sh"
	done
}

build_binaries() {
	go build -C "$repository" -buildvcs=false -o "$work_directory/restripe" ./cmd/restripe
	! has_item "$measurements" cap || go build -C "$repository" -buildvcs=false -o "$work_directory/socketrate" ./bench/socketrate
	if [[ -d $other_path ]]; then
		go build -C "$other_path" -buildvcs=false -o "$work_directory/other" ./cmd/restripe
	elif [[ -n $other_path ]]; then
		cp "$other_path" "$work_directory/other"
	fi
}

# run_stage SYSTEM MEASUREMENT [VARIANT] runs one measurement in a new namespace and directory. A failure ends only this stage.
run_stage() {
	local system=$1 measurement=$2${3:+-$3} start_seconds=$SECONDS
	create_sandbox
	# A background job keeps errexit in effect, and lets the shell handle signals while it waits.
	(
		trap stop_background_jobs EXIT
		"measure_$2" "${@:3}"
	) >"$stage_directory/logs/stage.log" 2>&1 &
	stage_pid=$!
	if ! wait "$stage_pid"; then
		failed_stages+=("$system/$measurement")
		tail -n 15 "$stage_directory/logs/stage.log" >&2
		cp -r "$stage_directory/logs" "$work_directory/logs-$system-$measurement"
	fi
	stage_pid=''
	destroy_sandbox
	echo "$system $measurement: $((SECONDS - start_seconds)) s" >&2
}

stop_background_jobs() {
	local pid
	for pid in $(jobs -p); do kill "$pid" 2>/dev/null || true; done
}

# run_measurement SYSTEM MEASUREMENT skips the combinations that do not apply.
run_measurement() {
	local shape
	if has_item "$cluster_measurements" "$2" && ! has_item "$cluster_systems" "$1"; then return; fi
	case $2 in
	throughput) has_item separate,reencode "$1" || run_stage "$1" throughput ;;
	shapes) for shape in large large-quarter small large-deleted small-deleted; do run_stage "$1" shape "$shape"; done ;;
	latency) run_stage "$1" latency waves ;;
	paused | slow | leader | rack) run_stage "$1" latency "$2" ;;
	merge-killed) run_stage "$1" merge_fault KILL ;;
	merge-paused) run_stage "$1" merge_fault STOP ;;
	*) run_stage "$1" "$2" ;;
	esac
}

clean_up() {
	[[ -z $stage_pid ]] || kill "$stage_pid" 2>/dev/null || true
	destroy_sandbox
	((${#failed_stages[@]} > 0)) || rm -rf "$work_directory"
}

parse_options "$@"
check_prerequisites
large_data_set=(--prefix data/ --size "${conversion_object_mib}MiB" --count "$(get_conversion_count)")
work_directory=$(mktemp -d "$parent_directory/restripe-bench.XXXX")
stage_directory=$work_directory/stage namespace=${work_directory##*/} stage_pid='' failed_stages=()
trap clean_up EXIT
trap 'exit 130' INT TERM
build_binaries
touch "$work_directory/results"

! has_item "$measurements" limits || run_stage machine limits
for measurement in throughput conversion ${cluster_measurements//,/ }; do
	has_item "$measurements" "$measurement" || continue
	for system in ${systems//,/ }; do run_measurement "$system" "$measurement"; done
done
print_results
((${#failed_stages[@]} == 0)) || exit_with_error "failed: ${failed_stages[*]}; the logs are in $work_directory"
