# F149: the stop check ignored a change of members

- **Found by** a model's reading of the code.
- **Symptom.** `safe-to-stop` and `maintenance start` allowed 3 of 8 voters and a learner. Once that learner had replaced a fourth voter, the stop left no quorum.
  In a joint membership they allowed 4 of 9, which can be half of either voter list.
- **Cause.** The check counted one list, the union of the voters at that moment.
- **Fix.** It checks the outgoing voters, the incoming voters, and those that the leader will choose under the current map. A learner that is up counts as remaining, since it is promoted only after it has caught up.
- **Cost.** Some stops of more than 3 servers are refused until the change has ended.
- **Test.** `TestStopCheckCoversEveryStepOfAChangeOfMembers`.
