# A simulated year

`simulate year` runs the real nodes in the simulator: three cohorts of 20 disks, with `--apply-advice` and a window of 22:00-06:00 in Berlin.
Imported failure rates rise month by month, the fourth parity slot is added in March, five disks fail, a new cohort joins, and the oldest retires. Every object is read back each month.
The cluster runs for one review a month, and is stopped in between. Data grows from 120 to 230 MiB, so the ratios carry over and the durations do not.

| One run of each | With advice | Fixed 6+3 (`'{"AppliesAdvice": false}'`) |
|---|---|---|
| Mean stored bytes per logical byte | 1.317 | 1.507 |
| Lowest durability of a cohort, in nines | 12.5 | 12.2 |
| Network bytes of conversions | 143 MiB in 4 waves: 1.01 times the minimum, 27% of full rewrites, and none outside the window | 0 |
| Network bytes of repairs and the drain | 603 MiB | 536 MiB |
| All background disk transfers, scrubs included | 4,043 MiB | 4,503 MiB |
