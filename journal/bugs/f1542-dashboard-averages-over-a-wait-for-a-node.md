# F1542: the dashboard's rate included a wave's wait for a node

- **Found by** a model-run test of clients and imports: a storage node was down for 88 s during a split.
- **Symptom.** The page showed a bandwidth and a time left while no byte moved. After the node's return, the time left was several times too long.
- **Cause.** Such a wave keeps the state `running`, and the rate restarted only after another state.
- **Fix.** It also restarts after 10 s without progress that began beside a node that is down. Without such a node they still count, because a batch can take longer at a low cap.
- **Cost.** The former rate fades during those 10 s. A slow wave has a less steady rate while any node is down.
- **Test.** `TestWaveRateOmitsAWaitForANode`.
