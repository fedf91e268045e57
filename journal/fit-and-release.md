# Fit and release

**Problem.** The required domain was whatever the members could attain under a volume's profile, so any change of members or profile lowered it.
The controller compensated by guessing each volume's history: undone splits, disputed racks, the tolerance of a move's sources. Each guess had a counterexample.
`TestFailureDomainProperties` applies random conversions, outages, drains, removals and restores to one volume. The third release fails 72 of 30,000 such histories, and 5 of the first 3,000.

**Decision.** The map stores `FailureDomain`, and two rules use it.

| Rule | Code | Statement |
|---|---|---|
| Fit | `Map.FitProfile` | A volume's target is the widest write profile of its policy that the permanent nodes can place under the domain |
| Release | `statemachine.CheckRelease` | Dropping shards makes no further domain's loss fatal. A row move commits only to a destination that satisfies the domain |

The retirement selects its shards with `CheckRelease`, and every step checks it again on the latest map, because a disk can move during an audit.

| Option | Result |
|---|---|
| One more heuristic for each history | F280, F309, F317, F320 and F321 were of that kind. The two rules replace about 1,590 lines |
| Fit to the nodes that are up | Not built: on 5 racks, each outage of one would split all data, and merge it afterwards |
| Fit only the data count | No write profile of 6+2 fits two racks, so a restore that undid a conversion to 3+3 would refuse all writes. The fit adds parities as a last resort |
| Let a repair wait for the domain | Not built: it would keep the volume at a lower tolerance of nodes |

**Cost.** Tolerance above the stored domain is not preserved. A moved disk can split existing volumes, subject to pauses, caps and space limits.
A conversion that is no pure split, such as 6+3 to 4+3, now waits while an outage leaves too few racks for it.

**What the first version missed.**

- The scheduler did not decide a settled volume again when an added node changed its fitted profile, or when a node changed its host.
- The preview of a drain ignored the split that the drain causes.
- Under a frozen policy, a volume that was fitted to 3+3 stayed there. It now gets `IsNarrowed`.
- A dead node still held a drain in another rack (F281), because the repair had taken that rack's spare node. Such a copy now yields its node, at the cost of one more slot.

## Limits

**A rack and a disk (F278).** The same exchange passes the scenario that was open. If the failed disk's rack has no other node, the repair must exceed r chunks in some rack.
That needs one fault more than the tolerance, and a loss needs a second rack too. The only possible refusal is that of the repair, which would leave the chunk missing.

**Four unnoticed bad chunks (K6).** These are four faults against a code with three parities. A merge cannot refuse on account of blocks that it does not read, and reading them breaks the traffic bound.
Keeping the old parity until the next scrub would hold about 1.5 PB at a site that converts 12 PB a month, and equals merging 15 days later.
