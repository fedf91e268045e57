# The components of a tablet's leader

## Problem

One type, `controller`, had 86 methods in 59 files. The scheduler, the allocator, the collector and the reports shared its mutex, and each step embedded it, so any step could reach any state.
The gateway imported all of it for three calls. The planner's `decision` had 125 methods, and five option fields that a rule inherited from whichever copy it was called on.

## Decision

Each component owns its state, and lists what it uses in a `Dependencies` struct or as parameters. `controller` only creates them in this order, and hands the tablet over after a broken link.

| Layer | Packages | State |
|---|---|---|
| Policies and protocols | `planner`, `packing`, `volumeapi`, `fanout`, `fencing`, `workload` | The lineage; the tablet's share of the workers |
| Records | `allocator`, `replicaset`, `reporting`, `sweeper`, `verifier` | Open volumes; unfinished deletions |
| Index | `volumeindex`, `collector` | Decisions, backoffs and write failures; collection requests |
| Workers | `converter`, `compactor` | Running steps; running moves |
| Top | `inspector`, `controller` | None |

The linter enforces the layers. The names of the RPC methods and the tables' prefixes are unchanged.

| Question | Chosen | Rejected |
|---|---|---|
| The index needs the failures of steps and the destinations of moves, whose owners need the index | The index holds them, and the workers write to it | A callback into the workers, which keeps the cycle and hides it |
| Reports | `reporting` has the types and the client, and `inspector` serves them | One package, through which the commands would link every worker |
| The planner's rules | Functions of a read-only `volumeView`. Only `placer` and `repairPlanner` have options | A type for each group of rules, which would have no state |
| Why a step waits | `Step.Err`, and checks that return an error | A step with a message, which callers compared with the empty string |

Failures that are stored or sent, such as `SweepResult.Failure`, remain strings.
