# F189: small GETs waited behind large ones on a congested link

- **Found by** a model-run test of the second fix of [F61](f61-saturated-link.md), which caused it.
- **Symptom.** While 30 clients downloaded 8 MiB objects over 100 Mbit/s, GETs of 4 KiB took a median of 11 s instead of 0.1 s.
- **Cause.** One limit and one queue applied to the reads of all sizes.
- **Fix.** Each size class of whole reads, a factor of 4 apart, has its own limit. Only slow reads of that class lower it.
- **Rejected.** Admitting small reads first: after the limit has fallen, no slot is free until most running reads have ended. Exempting them: thousands of small reads congest a link too.
- **Cost.** The lowest limit is 4 reads in each of 6 classes, instead of 4 in all. The 120 GETs of F61 took 309 and 313 s on a shared machine, and 271 s in one run with a single limit.
- **Test.** `TestSmallReadsDoNotQueueBehindLargeReadsOnCongestedLink`.
