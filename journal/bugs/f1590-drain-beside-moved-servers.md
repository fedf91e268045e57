# F1590: a drain left half of the voters in one configured rack

- **Found by** a model-run test of the fix of [F1431](f1430-f1431-mistyped-racks.md), which had caused it.
- **Symptom.** Of 12 metadata servers in 4 racks, two had moved from r0 to r1 without a confirmation. After the drain of two others, r1 had 5 of 10 voters, and its loss took every quorum.
- **Cause.** A join that cost a voter applied only if a configured rack had half of the servers. That count included the draining ones.
- **Fix.** The condition is reverted, so the two racks count as one whenever a tablet can survive the result.
- **Rejected.** Counting only permanent servers. A tablet can have fewer voters than there are servers, down to 7, so a safe threshold is 4 servers. That is the case of F1431 itself.
- **Cost.** One wrong file takes a voter from each tablet again, and F1431 is open in full.
- **Tests.** `TestVotersSurviveAConfiguredRackAfterADrain`. `TestVotersSurviveARackUnderBothNames` expects 11 voters after one server's move again. The script passes.
