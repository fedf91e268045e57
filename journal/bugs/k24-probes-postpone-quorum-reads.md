# K24: replies to probes postponed the quorum read

A flaky model-written test showed it, and 92eaecf changed only that test. A quorum read starts once the leader has been silent for three times the mean duration of a read.
Replies to probes, which come every 100 ms, ended that silence. So after a few slow reads, a leader that answered only probes held every read.

Only answers to calls postpone the quorum read now. Test: `TestRepliesToProbesDoNotPostponeAQuorumRead`.
