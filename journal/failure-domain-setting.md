# Keeping the failure domain through moves, restores and upgrades

The required domain was what the listed nodes could attain, so each moved node or restored backup could lower it. About 700 lines guessed
which addresses were one host and which splits a restore had undone. The prototype's property test failed 16 of 400 host histories on that code.

| Question | Chosen | Rejected |
|---|---|---|
| Which nodes raise the domain? | Those that are up | All permanent ones: a host that changes its address counts twice, and the raise is final |
| How does a lowered domain last? | `DeclinedDomain`, until the policies cease to attain it outside a wave | No state: the same edit raises it again. A lasting pin: added racks would never count |
| How does it survive a restore? | Each node stores it. Commands await a majority, and a restore reads one | The backup alone: a crash test of a later split restored `node` instead of `host` |
| What orders the records? | The restore epoch and a count of changes | The map version, which changes with free space and would rewrite every node's file |
| Who sends them? | A call of the metadata role, through the delegates | Probes, which any node may send and which must not wait for a disk |

Two guesses were wrong:

- That the record suffices. After a split, a host's removal and a restore, the backup still listed that host, so 12+3 seemed to fit, and 3 of 3 cases lost their
  host tolerance. A node that is lost without having registered since the restore no longer counts.
- That a warning suffices. `wait healthy` returned while data was still too wide. That is now a problem of `status`.

Records format 4 derives the domain from the permanent nodes and the policies, as new volumes required it before. Single volumes may have had more after a
restore or beside a narrower policy, so conversions are then paused.
