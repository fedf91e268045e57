#!/usr/bin/env bash
# Records cmd/restripe/default.pgo, the CPU profile that go build optimizes the binary for. See docs/benchmark.md.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
directory=$(mktemp -d "${TMPDIR:-/var/tmp}/restripe-pgo.XXXX")
restripe=$directory/restripe manifest=$directory/cluster/cluster.json
readonly duration=10s

# record_profiles NAME COMMAND... profiles every node while COMMAND runs.
record_profiles() {
	local node pid pids=()
	for node in $(jq -r '.nodes[].name' "$manifest"); do
		"$restripe" node profile "$node" --duration "$duration" >"$directory/$1-$node.pprof" &
		pids+=($!)
	done
	"${@:2}" >/dev/null
	for pid in "${pids[@]}"; do wait "$pid"; done
}

run_requests() {
	"$restripe" bench run "${data_set[@]}" --duration "$duration" --mix get:60,put:25,delete:10,list:5 --zipf 0 --read-back=false
}

run_background_work() {
	"$restripe" gc --wait
	"$restripe" convert --all --wait --to 6+3
	"$restripe" convert --all --wait --to 12+3
}

trap '"$restripe" dev down --dir "$directory/cluster" >/dev/null; rm -rf "$directory"' EXIT
go build -C "$repository" -buildvcs=false -pgo=off -o "$restripe" ./cmd/restripe
"$restripe" dev up --dir "$directory/cluster" --detach --profile 12+3 >/dev/null
export RESTRIPE_CONFIG=$directory/cluster/admin.yaml
data_set=(--cluster "$manifest" --size '4KiB:400,64KiB-1MiB:99,16MiB:1' --count 4000)
"$restripe" bench load "${data_set[@]}" >/dev/null
record_profiles requests run_requests
record_profiles background run_background_work
go tool pprof -proto "$directory"/*.pprof >"$repository/cmd/restripe/default.pgo"
