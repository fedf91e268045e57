# F4: `convert` counted a drained or lost rack

- **Found by** a model-run test of open leads.
- **Symptom.** With the fifth rack drained, `convert --to 12+3` succeeded, and new objects did not survive a rack.
- **Cause.** `validateWave` omitted only replaced nodes.
- **Fix.** It counts neither lost nor draining nodes, and refuses a profile that lowers the tolerance either with the lost nodes or without them.
- **Cost.** None.
- **Test.** `TestWaveDoesNotCountLostOrDrainingNodes`.
