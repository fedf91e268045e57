# Conversions that nobody asked for

## Problem

Both faults were reproduced on 30 nodes in two cohorts, by the tests in `test/cohorts_test.go`.

- One node restarted with `cohort: cl` instead of `c1`. The unknown cohort had the default policy, 6+3, so all 12+3 data of `c1` was split.
  The split belonged to no wave, and a pause was a state of the wave, so nothing could stop it.
- A merge of `c0` was paused. `convert --cohort c1` took its targets over into a running wave, and `c0` was merged.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| A node with changed labels | The map keeps the recorded labels, and the node serves | Refusing its registration: one wrong host list would take many nodes down and start their repair |
| Where to check | `Node.SetInfo`, which registration, probes and restore all use | Registration only: a probe also records a restarted node. The node's directory: an empty disk has none |
| Where a pause is stored | In the configuration, as a default and its exceptions | A flag in each policy: it misses a cohort that appears during the pause, as a mistyped one does |
| Waves per cohort | One wave, whose cohorts can be paused or finished | Several waves: the nodes count traffic per class, so they could not be measured apart |

A paused wave of format 1 has no pause record. It is read as a pause of all cohorts, which is what it did.

Storage nodes hold their queued jobs themselves only under a pause of all cohorts, because a job does not name its cohorts.
Under a pause of some, the tablet's leader stops the jobs, so those of a failed leader run until its successor adopts them.
