# The schedule of periodic scrubs

Scrubs are the largest background load. A model of a year at 60 PB gave 1,427 PB of scrub reads, beside 191 for compaction, 54 for conversions and 41 for repairs.
Each volume was scrubbed at an age of 50 to 90% of the interval, chosen by its ID, and at that same age every time. The spread was meant to separate volumes that were written together, which is needed only once.

| Option | Scrubs per interval | Verdict |
|---|---|---|
| An age of 50 to 90% | 1.47 | Replaced |
| An age of 90% | 1.11 | A bulk load becomes due at once, with a tenth of the interval to finish. Each delay also shifts all later scrubs |
| A period of 90%, with a phase per volume | 1.11 | Chosen. It saves 24%, or about 350 PB a year by that model, and needs no stored state |
| A period of 100% | 1.00 | A scrub starts late and takes time, so the interval would be exceeded, and merges would wait |

The price is that a latent error lasts 45% of the interval on average, where it lasted 35%.

A volume skips a scheduled time within a tenth of the interval after its creation or last scrub, and is then due after one period.
Without that rule a new volume could be sealed for a scrub seconds after it was opened, and a requested scrub would be repeated.

`TestPeriodicScrubSchedule` creates 90 volumes at one instant and runs five periods through `Decide`. The figures above are computed, not measured on disks.
