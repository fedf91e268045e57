# F174: a stalled operation prevented scrubs

- **Found by** a model's reading of the code, after [F160](f160-aborted-split-starves-scrubs.md).
- **Symptom.** In the model of the state machine, a volume was never scrubbed while its conversion or move waited or kept failing, or while one of its nodes was stopped for maintenance. One worker of a long drain stopped all scrubs of its tablet. Corruption could accumulate meanwhile.
- **Cause.** The rules beside an operation had no scrub, and the other two waits had no bound.
- **Fix.** A scrub is the last rule beside an operation. It does not read the shards that the operation builds or reinstates, so another scrub precedes the retirement. A scrub that has exceeded the scrub interval omits a node that is stopped for maintenance, and starts beside repair workers.
- **Rejected.** A scrub beside the failing repair of the same volume: its findings could not be repaired, and one batch can delay the next attempt by minutes.
- **Cost.** A conversion that retires parity is scrubbed twice if a scrub, also a requested one, ran during its build. Up to two overdue scrubs per tablet run during a repair, in the lowest class.
- **Tests.** `stalledoperation_test.go` in `statemachine`, and `TestOnlyAnOverdueScrubStartsBesideARepairWorker` in `controller`.
