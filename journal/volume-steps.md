# Volume steps

## Problem

Conversion, repair and relocation all replace shards of a volume while clients write and delete, nodes fail and the
controller changes. The dangerous interleavings need a crash at one exact point, or a policy reversal within
milliseconds, and a cluster of processes rarely reaches them.

## Design

`statemachine.Decide` maps a volume record and a cluster map to one step, and the `Apply` functions map a step's
findings to the next record. Neither does I/O, so the simulator (`simulator_test.go`) runs the production functions
against modelled disks, where a shard file is a set of rows. No other design was built.

A step has four phases: decision, I/O, record swap, file deletion. Between any two the simulator may inject:

- writes, deletes, and waves among 6+3, 12+3, 4+3, 6+2 and 12+2, with pause and cancel, in either basis;
- node crashes, rolled-back disks, empty disks and silent corruption, on at most r nodes at once;
- full disks, refused writes, failed calls, and a lag in both the coordinator's map and the controller's copy;
- a controller crash, or a pause after which the stale worker resumes with its old record and map.

The checker reads the disks, and has its own GF(256) elimination.

| When | Assertion |
|---|---|
| After every event and phase | Each live row is decodable. The disks hold every chunk of its profile, except those that an injected fault destroyed |
| After a swap that drops a committed shard | Each live row survives any r node losses, less one per node with a fault that the worker could not know of: one after its audit, or unreported corruption. For a merge, corruption older than the scrub interval does not count |
| When the events stop | The volume waits within 200 steps, and gives a reason if it has work left |
| After nodes recover and racks are added | It reaches the policy, is rack tolerant, and leaves no other file |

```
go test ./internal/control/controller/statemachine                                       # 100 seeds
go test ./internal/control/controller/statemachine -run Simulation -seeds 10000 -v
go test ./internal/control/controller/statemachine -run Simulation -seeds 1 -first-seed 374
```

10,000 seeds pass, in 241 CPU seconds with `GOGC=800`. They made 118,024 commits, 14,727 aborts and 130,732 retirement
attempts, with 151,710 node faults, 30,577 controller crashes and 18,924 fenced swaps.

## Bugs in the first version

A first run of 2,000 seeds failed 17 times, for the first three causes. Review found the others, and each has a scripted test.

| Bug | Effect | Fix |
|---|---|---|
| The relocation before a conversion to fewer parities could move a data slot to the node of the parity slot to be dropped | After a reversal, a 6+3 stripe had two chunks on one node. It was retired into, survived only 2 losses, and repair refused it (4 seeds) | Relocate first only if the parity count is equal and the target's stripes contain the current ones. Otherwise one operation moves and converts |
| Added parity was placed before shared nodes were separated | 6+2 on 9 nodes never reached 12+3, however many nodes joined (12 seeds) | A failed placement falls through to relocation |
| Rack tolerance was compared on the new slots only | The relocation before a merge gave up rack tolerance, and the next relocation restored it, forever (1 seed) | Compare with the current slots too |
| A partial repair tried only prefixes of the lost slots | A slot that no node could take blocked those after it | Add each slot that fits |
| Added parity was placed by repair's free space and checked by conversion's | Blocked on "no space" although another node had some | Place by the operation's class |
| Retirement waited only if the policy was exactly the previous profile | A merge went on deleting parity while a paused wave asked for 3+3 | Wait whenever the policy is stronger than the current profile |

## Does the checker catch bugs?

Each mutation was made in a scratch copy and run on 500 seeds. Each also fails a scripted test, and at least one of the default 100 seeds.

| Mutation | Failing seeds | Reported as |
|---|---|---|
| Retire before the commit: Begin drops the replaced shards | 495 | 441 unsafe retirement, 54 incomplete code |
| Commit drops them, with no retiring state | 450 | unsafe retirement |
| Commit after the first batch | 441 | incomplete code |
| Step 4 without the health check | 15 | 1 unsafe retirement, 14 livelock |
| Step 4 ignores the audit's findings | 330 | unsafe retirement |
| Step 4 with neither | 373 | unsafe retirement |
| Step 4 without the scrub check | 5 | unsafe retirement |

The health check alone rarely prevents a loss, because the audit also fails on a node that is down or rolled back.
It is the only guard for a shard with reported corruption that repair cannot replace: an audit does not read blocks.

## Limits

- The simulator has one volume and one cohort, so it does not exercise space reservations or mixed policies. It has no
  parity that passes its checksums but violates its equation.
- `worker_test.go` models the controller's `step.go`, and does not run it.
- Only a retirement that lowers tolerance waits for a scrub. A scrub skips retiring shards, so a reinstated one is
  audited at once, but its blocks are read only by the next scrub.
