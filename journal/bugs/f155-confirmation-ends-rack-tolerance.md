# F155: `node confirm` ended the rack tolerance of new writes

- **Found by** a model's reading of the code, and shown by a unit test.
- **Symptom.** At 12+3 on 5 racks of 3 nodes, one node was confirmed in another rack. New writes then needed no rack tolerance, although 6+3 had it.
- **Cause.** The required failure domain follows from the policy and the recorded racks, and a confirmation checked neither.
- **Fix.** The confirmation gives new volumes the widest profile that keeps the domain, and prints it. A refusal would leave placement on false racks, so only a cohort whose wave has the affected target is refused.
- **Cost.** Writes take the space of the narrower profile until the next `convert`. Existing volumes are not split, and `status` warns about them.
- **Test.** `TestConfirmedRackKeepsTheRackToleranceOfWrites`, which failed before.
