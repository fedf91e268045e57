# K16 and K43: failures of tests on an overloaded machine (open)

- **Found by** repeated runs of the suite; see [fault-tests.md](fault-tests.md#intermittent-failures-in-repeated-runs-of-the-suite).
- **Symptom.** K16: `TestReadSurvivesAnyThreeNodes` once counted a fourth, healthy node as unreachable. K43: at a load average of up to 390 on 32 cores, two slow reads
  were truncated, and four tests exceeded their deadlines.
- **Cause.** Not traced. F58, F60, F61 and F62 have the same symptoms, but nothing shows that they were the causes.
- **Not attempted yet.** The suite has not run at that load since those fixes, and no test shows either bug.
