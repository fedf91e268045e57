# The code, its planner and its kernels

All timings are from a shared 32-thread AMD EPYC virtual machine with AVX-512 and GFNI. Costs are chunks per row:
disk reads, disk writes, network.

## Which matrix

A merge without data reads needs the wide parity to be a combination of narrow parities. With coefficients `(2^j)^i`
indexed by the slot in the row, that combination is an XOR, and one definition serves every width.

The matrix is not MDS at every size, and a bad size encodes without error. An exhaustive search of square submatrices
(`TestMaxDataCountMatchesExhaustiveSearch`) gives k ≥ 32 for r ≤ 3, k = 21 for r = 4, and k = 5 for r = 5.

The first version allowed 64 data and 8 parity slots. It now allows 32 and 4. Five parities permit only profiles with at
least 100% overhead, and the exact fault tolerance search is exponential in r: about C(72,8) loss patterns at the old
limits and C(36,4) at the new ones. A Cauchy matrix would lift the limit on r. It was not built.

## The planner

Fewest transfers is a sparsest-solution problem, so the planner enumerates. It has one primitive, row reduction, which
expresses a target in the earliest independent sources. A candidate plan is an order of the sources, plus whether a
target node uses its own shards first. No single candidate is enough:

| Request | Slot order, local shards first | Slot order, no local shards | All candidates |
|---|---|---|---|
| `nested` 12+3 to 6+3 | 9, 3, 8 | 6, 3, 8 | 6, 3, 8 |
| `separate` 12+3 to 6+3 | 9, 6, 8 | 12, 6, 16 | 9, 6, 8 |
| `nested` 4+3 to 6+3 | 8, 3, 4 | 6, 3, 8 | 5, 3, 4 |
| `nested` 6+3 to 3+3 | 12, 9, 10 | 9, 9, 15 | 9, 9, 10 |
| `nested` 6+3, degraded read of slot 0 | no local shards | 12, 1, 12 | 7, 1, 6 |

Conversions between arbitrary widths seemed to need a search over subsets of data segments. They do not. With range
ends as vertices, stored parities are free edges and data segments are edges weighted by length. Elimination with short
segments first is then Kruskal's algorithm, and one order replaces the search.

A wrong guess: the test first expected 12 reads for `nested` 6+3 to 3+3. The planner found 9, because the first half's
new range comes straight from data and needs no old parity.

Network ranks above disk, which has one visible effect. A `separate` split with data lost in both halves costs
15, 6, 13, where a plan with 12, 6, 15 exists.

A plan takes 9 µs (12+3 degraded read), 29 µs (6+3 degraded read) or 95 µs (split), so plans are not cached. Fault
tolerance takes 460 µs and runs for every volume, so it is cached by the multiset of roles per node: 2.3 µs per hit.

## Kernels

reedsolomon v1.14.2 has GFNI kernels for up to 10 inputs. For 12 inputs it uses them only when it may start goroutines.
Three options, in GB/s of data, as the range of three alternating runs of `BenchmarkEncode`:

| Profile, chunk | One goroutine (AVX2) | Library default, idle cores | Library default, pinned to one core | Tiles, one goroutine |
|---|---|---|---|---|
| 12+3, 4 KiB | 9.1 to 11.4 | 9.0 to 11.4 | 5.4 to 6.8 | 12.8 to 15.5 |
| 12+3, 64 KiB | 17.3 to 18.7 | 25.0 to 27.1 | 27.3 to 36.9 | 29.7 to 32.4 |
| 12+3, 1 MiB | 13.2 to 22.0 | 43.2 to 50.7 | 29.1 to 36.2 | 20.5 to 26.2 |
| 12+3, 4 MiB | 9.6 to 15.7 | 26.9 to 51.9 | 14.0 to 17.0 | 13.6 to 18.9 |
| `nested` 6+3, 4 KiB | 5.0 to 6.0 | 5.0 to 6.7 | 3.4 to 5.8 | 11.2 to 12.0 |
| `nested` 6+3, 64 KiB | 6.2 to 8.4 | 16.9 to 19.4 | 13.1 to 24.8 | 23.5 to 26.3 |
| `nested` 6+3, 1 MiB | 6.4 to 7.1 | 36.1 to 41.9 | 16.0 to 26.7 | 15.4 to 22.8 |
| `nested` 6+3, 4 MiB | 5.6 to 9.1 | 36.9 to 37.8 | 11.2 to 13.4 | 10.9 to 15.6 |

Tiles divide the columns into groups of at most 10, skip rows that are zero in a group, and XOR partial sums in 32 KiB
windows. Those three effects were not measured separately.

The library default is simpler, and on an idle machine it finishes a large row 2 to 3 times sooner by using 4 cores.
The deciding case was a saturated machine: `nested` 6+3 on 16 goroutines and 4 cores, as in `BenchmarkEncodeParallel`.

| Chunk | Library default | Tiles |
|---|---|---|
| 4 KiB | 14.0 to 15.0 | 24.0 to 24.8 |
| 44 KiB (a 512 KiB object) | 81.1 to 84.6 | 115.9 to 119.2 |
| 1 MiB | 37.1 to 58.2 | 63.1 to 80.7 |

Tiles were chosen: 1.4 to 1.9 times the throughput in each pair of runs when CPU is scarce, for about 0.3 ms more per
12 MiB row when it is not. The one-goroutine version is `multiply.go` in commit 26e7d04. The library default is that
version without `WithMaxGoroutines(1)`.

## Placement

A greedy pass (an unused node in the emptiest rack) is optimal whenever it keeps every rack at r slots or fewer, which is
the normal case. Otherwise the stripes compete for the nodes of small racks, and a parity slot uses up rack capacity in
every stripe. For that case the racks of the parity slots are enumerated, up to symmetry, and the data slots are a
minimum-cost flow. Seeded tests compare both with brute force on clusters of up to 8 nodes.

| Cluster, 6+3 | Time per volume |
|---|---|
| 4,000 nodes, 33 racks (greedy) | 0.78 ms |
| 4,000 nodes, 3 racks (flow) | 1.09 ms |
| 18 nodes, 3 racks (flow) | 0.15 ms |
| 30 nodes, 4 uneven racks (flow) | 1.15 ms |

Minimizing rack excess is wrong when it cannot reach zero. With racks of 20 and 2 nodes, both stripes would share the 2
nodes, gain no rack tolerance, and need relocation before a merge. So when the first search ends without rack tolerance,
a second one ranks distinct nodes first.
