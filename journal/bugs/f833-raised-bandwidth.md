# F833: a raised `--bandwidth` had no effect beside an earlier download

- **Found by** a model-run test of customers' limits, `raised_bandwidth_has_no_effect.py`.
- **Symptom.** After a change from 1 to 80 Mbit/s, a new download got 2 Mbit/s. Now the two get 40 each.
- **Cause.** Each transfer wrote the limit from its start into the token bucket that all share.
- **Fix.** Each wait reads the limit from the gateway's cache of keys, so a raised, lowered or removed limit applies to running transfers. One that began without a limit has no pacer, and stays unlimited.
- **Cost.** One map lookup per 32 KiB, for limited customers only.
- **Test.** `TestRunningTransferFollowsTheCurrentBandwidth`.
