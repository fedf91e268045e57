# F162: the stop check counted a voter that was low on space

- **Found by** a model-run test of the operator's commands.
- **Symptom.** With one of 8 servers low on space, `maintenance start` allowed 3 others to stop. Every PUT then got 503.
- **Cause.** The check counted a quorum, and not whether that quorum accepts writes.
- **Fix.** It applies the tablet's own space check to the remaining voters, and refuses if the stop causes that to fail. A tablet that refuses writes already can still be maintained.
- **Test.** `TestStopCheckCoversEveryStepOfAChangeOfMembers`.
