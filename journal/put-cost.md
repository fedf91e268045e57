# Why small puts are slower than in the first release

Puts of 4 KiB reach 0.87 of the rate of cc0191a, and puts of 1 MiB 0.82. One cause was reduced. **The target of being no slower stays missed.**

## Profile

The first release has no `node profile`, so both were sampled with `perf record -e cpu-clock -F 500 -g` on all 18 nodes, under `bench load` and `bench run` at concurrency 32.
The machine had 32 vCPUs and ran nothing else. Cells are microseconds per request, as "cc0191a; 1fefaa6", from the last of 3 alternating pairs.
The second pair agreed, and in the first the host was overloaded.

| Stacks that contain | Put 4 KiB | Put 1 MiB | Get 4 KiB |
|---|---|---|---|
| Anything | 5,049; 6,015 | 16,849; 17,331 | 1,239; 1,318 |
| `applyEntries`, on all replicas | 458; 714 | 681; 826 | |
| Of that, `CheckConditions` | 79; 222 | 172; 270 | |
| Pebble's log writer | 438; 536 | 472; 580 | |
| Raft's and quorum reads' message streams | 513; 588 | 839; 948 | 208; 241 |
| Tablet request handlers | 167; 255 | 268; 356 | 92; 94 |
| Of that, `requireUnusedBlocks` | 0; 72 | 0; 72 | |
| `handleWrite` | 736; 851 | 3,664; 3,612 | |
| Of that, `refuseOverwrite` | 0; 37 | 0; 104 | |
| RPC clients | 607; 667 | 2,459; 2,540 | 229; 255 |
| Go's scheduler | 1,261; 1,366 | 3,693; 3,729 | 329; 350 |
| Not a time: KiB written to the disk | 82; 95 | 2,606; 2,836 | |
| Not a time: requests/s | 2,801; 2,404 | 610; 602 | 11,582; 10,382 |

## Causes

No candidate was switched off on its own, so the shares are inferred from the table.

- **The eighth voter** adds a seventh to applying, logging and messages, or about 0.2 ms of the 1.0 ms more at 4 KiB. A commit also waits for 5 syncs instead of 4.
- **More work per replica** adds about 0.2 ms: conditions and the member record. Nearly all of it is seeks in Pebble's memtable.
- **The leader's overlap check and the write-once check** add 0.1 ms.
- The other half is spread over syncs, RPC and scheduling. The disk did 17% more flushes per put, so smaller batches at the lower rate are a likely part of it.
- **Gets** pay 0.08 ms, mostly in messages and RPC, which fits the eighth voter.
- **At 1 MiB, CPU is not the cause.** The profiled runs had equal rates (662, 592, 602 against 605, 630, 610), and `throughput` differs by 18%. Staging writes 8 to 9% more bytes, which would matter when the disk is the limit. That was not confirmed.

## Options

| Option | Result |
|---|---|
| **A key condition instead of a range condition for a row of one block** | Kept. The check is the same, and replicas read that key anyway. On a busy machine, applying a put fell from 762 to 654 µs, which is under 2% of the total and does not show in the rate |
| No range condition for any row, leaving it to the leader's range check | Not tried: replicas would no longer check for overlaps |
| `kv.Cache.Scan` writes back only the keys in its range | Not tried: the write-back is under 1% |

## Final runs

Commit acda9ae alternated with cc0191a, with the same client and scripts. Cells are the rate and the CPU cost that `bench/compare.sh` prints, and the seconds that the machine's processors waited for the host's during the whole run.
The first machine's host was overloaded, so `throughput` was repeated on a second, which also ran `merge-killed` and `merge-paused`. The performance page has the second machine's puts and gets, and the first one's splits.
Its ratios to Ceph's CPU are the earlier ratios, scaled by the change of restripe's medians.

```
           wait  PUT 4K       PUT 1M      PUT 16M      GET 4K        GET 1M       GET 16M      split MiB/s
1 release  2478  622 (12.5)   174 (51.7)  435 (25.8)   1686 (3.87)   374 (18.2)   1821 (5.5)   229
1 new      2062  582 (13)     279 (31.5)  893 (12.6)   2255 (3.03)   917 (10.2)   3202 (5.19)  450
2 release  1586  876 (9.86)   288 (29.8)  726 (13.8)   3915 (2.27)   1378 (9.7)   3664 (4.57)  204
2 new      714   1673 (7.61)  432 (23.4)  1016 (11.4)  7275 (1.66)   2559 (6.81)  3697 (5.27)  1135
3 release  63    2962 (5.03)  613 (18.2)  1217 (9.88)  12051 (1.24)  3017 (6.4)   5852 (3.71)  211
3 new      2     2979 (5.54)  632 (17.8)  1327 (9.75)  12251 (1.25)  3469 (5.61)  5320 (4.25)  949

1 release  5     3093 (5.22)  701 (18.9)  1200 (16.1)  12815 (1.29)  3235 (6.84)  5501 (4.27)
1 new      20    2571 (6.51)  523 (21)    515 (11.7)   11237 (1.43)  2993 (6.6)   5000 (4.52)
2 release  3     3133 (5.11)  634 (18.4)  507 (10.8)   12236 (1.32)  3183 (6.84)  5722 (4.09)
2 new      5     2738 (6.26)  512 (21.3)  499 (11)     11514 (1.45)  3363 (6.46)  5226 (4.5)
3 release  6     3186 (5.15)  595 (19.4)  438 (11.6)   12398 (1.34)  3227 (6.98)  5610 (4.17)
3 new      2     2797 (5.95)  531 (19)    955 (10.1)   12252 (1.32)  3500 (6.03)  5483 (4.2)
```

`split` now packs its data set first, because staged rows send no bytes. Both versions then sent 5.81 to 5.84 GB.
