# F235: moves ignored the broken links of their leader

- **Found by** a model's reading of the fix of [K20](k20-builds-across-broken-links.md). Only unit tests show it: a run on a cluster had no verdict, because its tablet changed leaders.
- **Symptom.** A background pass chose a builder that the leader was known not to reach, and such failures never led to a handover. `status` and `gc --wait` did report them.
- **Cause.** A failed builder is avoided for 16 s, but passes are up to a minute apart. `getWorkState` ignored the mover.
- **Fix.** The choice of a builder also avoids nodes that the health table lists as unreachable. A pass that has failed on a link of the leader counts as failed work.
- **Rejected.** Counting every failure of a pass. A full cluster or an unreadable object would cause handovers that change nothing.
- **Cost.** None without a broken link.
- **Tests.** `TestLaterPassAvoidsAnUnreachableBuilder` and `TestOnlyLinkErrorsOfMovesCountAsFailedWork` in `internal/control/controller`.
