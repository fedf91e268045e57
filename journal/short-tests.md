# The short test tier

The README's test command took about 90 minutes on 2 cores. `go test -short ./...` was to cover the main job in under 5.

## What runs

`TestMergeAndSplitUnderTrafficSurviveRackLoss` starts 18 processes, merges and splits 192 MiB under verified traffic, kills a rack during the split and another
after the repair, and asserts the byte bound of both waves. It asserts no duration: a cap of 250 kB/s holds the split until the rack has failed.
It takes 17 s on 4 cores, and 55 to 73 s on one.

Every other cluster test is skipped where its harness starts a cluster. So are the 213 unit tests that took over a second on a busy machine.

## Time

One run each, as an unprivileged user, pinned to 2 cores of a 32-vCPU AMD EPYC virtual machine whose load average was 50 to 150. The largest process had 1 GiB.

| Build cache | cgo | Wall time | CPU time |
|---|---|---|---|
| Warm, with `-count=1` | On | 139 s | 201 s |
| Empty | On | 527 s | 833 s |
| Warm | Off | | 187 s |
| Empty | Off | | 763 s |

The runs without cgo shared their cores with other work, so their wall times of 412 and 744 s say nothing. Wrong guess: that cgo's external linker dominates. It adds under a tenth.

## What stands in the way of 5 minutes from an empty cache

Compilation. Before the packages were split, `-debug-actiongraph` gave 281 s to this module's packages, 134 s to their dependencies, 53 s to linking and 46 s to vet.

An empty function that takes a `*tablet.Leader` compiles in 1.6 s to 6 MB. The compiler instantiates the generic types inside Pebble again in every package
from whose types a `*pebble.DB` is reachable, and 63 of 145 packages are such. That is an estimated 130 s with their test variants.
An interface without Pebble's types between `tablet.Host` and its database would save that. It was not tried, because it changes the commit path and would not suffice.

## CI

`go test ./...` started 32 packages at once beside the clusters, and starved their nodes. Now the cluster packages start first, and 8 packages run at a time.
On a busy machine that step took 721 s, and the race detector's 621 s, of which one package took 425 s. That package now starts first.
