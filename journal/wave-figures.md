# Raw figures of the performance page

Output of `bench/compare.sh` with its defaults on a 32-vCPU AMD EPYC virtual machine. No run was dropped. "Wait" is the time in seconds, summed over the vCPUs,
for which they waited for the host's CPUs during that invocation.

## The new wave engine against the first release

The two versions alternated, the release cc0191a first. Both used the new commit's client, scripts and `socketrate`, with the release as `--other`.
Runs 1 to 3 are d312747 on one machine, with `--measure limits,conversion,repair,throughput`. Runs 4 to 6 are ea64e72 on another, with
`--measure split --rate 1500 --size-mib 8192`, `--measure throughput,cap` and `--measure rack --rate 1500 --run-seconds 16 --size-mib 2048`.

```
           wait  PUT 4K       PUT 1M      PUT 16M      GET 4K        GET 1M       GET 16M
1 release  176   1938 (6.72)  485 (30.6)  1242 (16.6)  7493 (1.67)   2118 (8.49)  4610 (4.39)
1 new      43    2553 (6.23)  584 (20.9)  333 (14.1)   10511 (1.45)  2642 (7.62)  4696 (4.63)
2 release  31    2627 (5.87)  513 (20.6)  1271 (11.1)  10785 (1.42)  2540 (7.83)  5114 (4.41)
2 new      24    2387 (6.6)   555 (20.9)  1291 (10)    9466 (1.53)   2873 (7.24)  4998 (4.59)
3 release  18    2876 (5.58)  585 (19.7)  1151 (11.3)  11362 (1.39)  2938 (7.38)  5118 (4.47)
3 new      161   1836 (7.66)  430 (24.8)  1037 (11.7)  7861 (1.69)   2129 (8.44)  4118 (5)
4 release  156   2672 (5.64)  632 (18.7)  1445 (10.3)  11511 (1.35)  2973 (6.97)  5439 (4.1)
4 new      24    2687 (6.29)  535 (21.2)  1065 (11.5)  11382 (1.43)  2869 (7.18)  4953 (4.57)
5 release  9     3139 (5.16)  606 (19)    1237 (10.2)  12879 (1.28)  3191 (7.07)  5647 (4.16)
5 new      17    2732 (6.12)  609 (19.9)  1020 (11.5)  11577 (1.42)  3132 (7.07)  5081 (4.63)
6 release  25    2933 (5.51)  573 (19.5)  1160 (10.8)  11861 (1.36)  2958 (7.23)  5512 (4.19)
6 new      77    2580 (6.15)  572 (19.9)  1195 (10.2)  11132 (1.38)  2990 (7.04)  5399 (4.26)

           write  read  unlink  loopback  syncs/s  merge roofline  split roofline  merge (CPU)  split (CPU)
1 release  4.24   4.02  13.5    18.4      15601    53.8            5.46            11.8 (0.37)  2.71 (3.37)
1 new      2.74   4.14  10.4    21.9      17916    41.7            5.05            9.06 (0.69)  2.26 (3.22)
2 release  2.2    3.52  6.16    21.8      14206    24.6            4.02            11 (0.38)    2.27 (3.48)
2 new      2.29   3.95  6.38    22.5      16593    25.5            4.24            7.84 (0.78)  2.23 (3.22)
3 release  2.45   3.91  6.44    21.3      17017    25.8            4.35            11.2 (0.38)  2.39 (3.39)
3 new      2.33   3.68  5.96    18.7      13619    23.8            4.11            8.61 (0.68)  2.34 (3.18)

repair     lost MiB  seconds  roofline s  share  read/write/network  CPU s
1 release  306       1.75     0.96        55%    12.01/1.01/12.09    19.4
1 new      328       2.09     1.04        50%    12.01/1.01/12.07    22.9
2 release  316       2.16     1.19        55.3%  14.43/1.13/13.8     22.2
2 new      309       1.96     1.05        53.6%  12.01/1.01/12.07    21.2
3 release  306       2.52     1.04        41.1%  16.46/1.21/14.46    25
3 new      313       1.77     1.13        63.9%  12.01/1.01/12.06    21.6

cap        sent   received  idle  just over 1 s  seconds  even bound  busiest node bound
4 release  95.9%  96.1%     0.5%  98.5%          36.6     83.1%       90.9%
4 new      97.7%  96.8%     2.9%  105.7%         46.7     64.8%       86%
5 release  96%    96%       0.5%  98.8%          37.4     81.2%       90.3%
5 new      99.1%  100.6%    3.5%  107.8%         42.7     70.9%       88.1%
6 release  96.1%  96.5%     0.5%  98.8%          36.5     83.1%       91%
6 new      99.3%  97.8%     3.5%  105.3%         45.7     66.3%       89.3%

latency, ms      get p50  get p99  maximum  refused  start delay p99  merges/splits/failed  wave MiB/s
4 release split  4.14     13.5     116      0        1.6              0/1/0                 196
4 new split      4.45     23.4     115      0        1.77             0/1/0                 682
5 release split  3.76     8.35     112      0        0.96             0/1/0                 175
5 new split      5.3      21.7     114      0        1.82             0/1/0                 1066
6 release split  3.76     8.19     514      0        0.96             0/1/0                 165
6 new split      3.98     17.3     362      0        1.37             0/1/0                 501
4 release rack   3.55     8.3      90.9     0        0.88             0/0/0                 26.4
4 new rack       3.55     28.6     416      0        1.05             0/1/0                 85.6
5 release rack   3.8      9.74     114      0        0.94             0/0/0                 23.4
5 new rack       3.99     13.6     128      0        1.08             0/1/0                 86
6 release rack   3.71     8.73     77       0        0.96             0/0/0                 27.5
6 new rack       4.63     16.6     134      0        2.08             0/0/0                 85.3
```

- The split under load is 3.9 times as fast as the release's here. The target was set from an earlier measurement of the release, 386 to 581 MiB/s,
  which these runs did not reproduce. Against that range, the median is only 1.2 to 1.8 times as fast.
- The merge is 23% slower, outside the release's range. One CPU profile of all nodes, over 4 s around a merge on a busy machine, shows no single cause:
  25% in the tablets' tasks, 24% in Go's scheduler, 6% in TLS handshakes and 6% in deleting shards. The release was not profiled beside it.
- The traffic of an idle cluster's busiest node is 6 to 7 times the release's, and about as large as the 3.5% that bursts leave free.
  That may explain the second at 100.6%, but the wave's bytes were not counted separately.
- The capped split without clients takes 25% longer. The busiest node's share fell by only 3 points, so most of the loss is a less even distribution of the bytes.
- The killed rack fell into a split, not a merge. `shapes`, `memory` and the other latency runs were not repeated.

On a third machine, bc3dedf alternated with the baseline 86112b7 in `--measure conversion`. Its merges there are 14% faster than in runs 1 to 3,
but the release did not run there. Its CPU is still at least 1.5 times the release's.

```
          waits     merge 1      merge 2      merge 3      split 1      split 2      split 3
baseline  75, 1, 1  10.5 (0.54)  8.51 (0.57)  8.57 (0.53)  2.48 (4.25)  2.85 (3.67)  2.65 (3.62)
new       1, 0, 0   11 (0.56)    9.82 (0.6)   9.04 (0.71)  2.3 (3.17)   2.68 (2.98)  2.68 (2.86)
```

All later sections are from the first release and the commits before it. Its demo:

`go run ./cmd/restripe demo` converts about 510 MiB at the default cap, 10% of 10 Gbit/s. On 2 cores of a busy machine it runs for 22 to 25 s (three runs),
of which the split takes 7 to 8 s, because delayed reads hold it at its minimum rate. With an empty build cache the whole command took 147 s there (one run).

## The gateway's request queue, and memory

`--systems restripe --measure throughput,memory`, alternating on one machine. 847cefa has no request queue, and 51152d6 has one.
All six ranges overlap, so these runs show no cost. In overload the gateway needs 37% of the memory, and the cluster serves 1.5 times the requests.
4K is in op/s (server CPU ms/op), and the others are in MiB/s (server CPU s/GiB).

```
         wait  PUT 4K       PUT 1M      PUT 16M      GET 4K        GET 1M       GET 16M
847cefa  90    2690 (5.93)  574 (28.7)  1451 (15.3)  10659 (1.41)  2732 (7.35)  5201 (4.29)
51152d6  7     2931 (5.31)  619 (18.9)  1425 (9.49)  11682 (1.31)  3013 (6.8)   5145 (4.47)
847cefa  8     3004 (5.19)  582 (19.2)  1343 (10.4)  12521 (1.25)  2958 (7.11)  5791 (4)
51152d6  11    2840 (5.51)  613 (18.8)  1290 (10.2)  11363 (1.37)  2875 (7.36)  5668 (4.06)
847cefa  5     3081 (5.18)  612 (18.7)  1112 (11.3)  12576 (1.29)  3135 (6.97)  5541 (4.14)
51152d6  6     3043 (5.15)  644 (17.9)  1221 (9.97)  12852 (1.26)  3149 (6.87)  5721 (4.08)

MiB of gateway/storage+metadata/storage
         uploads    waves        overload     op/s offered  served  refused
847cefa  615/96/81  566/223/195  978/140/180  18124         3991    98554
51152d6  597/99/78  587/220/202  361/130/103  20608         5934    81698
51152d6  633/93/72  552/222/218  362/213/225  20944         6110    81386
51152d6  636/96/82  597/225/206  313/116/227  21200         6320    82923
```

## All systems with the corrected rooflines

Commit d445577 and the baseline 86112b7, on a second machine. Only the converting command is timed, and `limits` is [the corrected one](split-speed.md#the-roofline).
Each round ran MinIO (round 1) or SeaweedFS (round 2), then the baseline, `separate` and `reencode` (waits 108, 73 and 7), and then
`--systems restripe,ceph` (waits 97, 216 and 233). The host was busier than above, and restripe's medians are 7 to 14% lower (the two commits were not compared on one machine).

```
round  write  read  unlink  loopback  syncs/s  merge roofline  split roofline
1      2.45   3.98  7.21    21.5      16951    28.8            4.39
2      2.37   3.73  6.81    22.2      16964    27.2            4.18
3      2.32   3.86  6.2     20.7      16487    24.8            4.21

             PUT 4K       PUT 1M      PUT 16M      GET 4K        GET 1M       GET 16M
1 minio      443 (13.9)   354 (20.1)  1321 (5.3)   11845 (1.84)  3898 (5.5)   11985 (1.63)
1 restripe   2724 (5.58)  572 (19.3)  1274 (10.3)  10540 (1.37)  2899 (6.88)  5719 (3.95)
1 ceph       672 (26.5)   455 (38.4)  716 (20.2)   3305 (6.12)   1232 (11.7)  2669 (6.55)
2 seaweedfs  2732 (4.18)  1048 (20)   713 (30)     12445 (1.16)  4821 (3.47)  7017 (2.5)
2 restripe   2515 (5.92)  549 (19.9)  1137 (10.8)  10247 (1.43)  2653 (7.47)  5264 (4.07)
2 ceph       568 (28.5)   347 (44.1)  790 (18.8)   2315 (7.16)   996 (12.9)   2827 (6.15)
3 restripe   2225 (6.29)  540 (20.7)  1011 (11.7)  10325 (1.41)  2414 (7.81)  4803 (4.17)
3 ceph       514 (29.9)   306 (46.3)  772 (19)     2696 (6.7)    1010 (13)    3048 (5.95)

Logical GiB/s (server CPU s/GiB)
           merge 1      merge 2      merge 3      split 1      split 2      split 3
restripe   9.22 (0.38)  9.52 (0.39)  9.41 (0.33)  2.45 (3.25)  2.49 (3.31)  2.41 (3.05)
baseline   8.35 (0.6)   8.51 (0.56)  7.88 (0.57)  2.48 (3.81)  2.35 (3.7)   2.5 (3.68)
separate   2.3 (1.9)    2.15 (2)     1.9 (2.16)   1.44 (3.96)  1.38 (3.76)  1.51 (3.49)
reencode   1.5 (5.18)   1.38 (5.28)  1.49 (4.83)  1.25 (5.43)  1.23 (5.32)  1.38 (4.97)
ceph       0.72 (17.4)  0.64 (18.4)  0.68 (17.1)  0.61 (18)    0.63 (17.1)  0.29 (15.9)
minio      0.68 (6.78)                            0.25 (7.2)
seaweedfs               0.8 (8.3)                              0.26 (6.53)
```

With the corrected limits, two targets that counted as met are missed: the split's share of its roofline, and that of 16 MiB puts.

## Waves and faults at 12f6a28

A third machine ran `cap,shapes,repair` three times (waits 49, 60 and 57), with latency run 1 (wait 51) and `plot` (101) between them.
A fourth ran latency runs 2 (339) and 3 (13). The plot was rendered with `bench/lib/wave.gnuplot` from the run's series, rounded to 0.1 ms, 0.1 s and 1 MiB.

```
limits  write  read  unlink  loopback  syncs/s  merge roofline  split roofline
1       4.81   4.33  14.2    20.8      16252    57              5.97
2       2.48   4.13  6.79    22.7      19013    27.2            4.51
3       2.26   3.7   6.31    19.6      17009    25.2            4.07

cap  MiB/s  sent   received  idle  seconds  even bound  busiest node bound
1    5.07   97.8%  97.3%     0.5%  36.6     83.1%       90.1%
2    5.07   98.1%  98.1%     0.4%  36.5     83.3%       90.5%
3    5.07   98.3%  97.6%     0.5%  36.6     83%         90.9%

repair  lost MiB  seconds  roofline s  share  read/write/network  CPU s
1       311       1.96     0.91        46.3%  12.01/1.01/12.07    19.9
2       305       2.29     0.98        42.9%  13.7/1.15/13.76     21.9
3       309       2.32     1.11        47.9%  12.78/1.06/12.72    21.8

shapes, GiB/s (vs large)  MiB   1            2            3
large merge               4096  11.9         9.13         9.36
large split               4096  2.92         2.46         2.25
large-quarter merge       1024  4.77 (0.4)   4.6 (0.5)    4.66 (0.5)
large-quarter split       1024  2 (0.68)     1.91 (0.77)  1.94 (0.86)
small merge               4096  11 (0.93)    9.97 (1.09)  5.81 (0.62)
small split               4096  2.22 (0.76)  1.95 (0.79)  1.99 (0.89)
large-deleted merge       1056  4.09 (0.35)  3.87 (0.42)  4.34 (0.46)
large-deleted split       1056  1.83 (0.63)  1.73 (0.7)   1.63 (0.73)
small-deleted merge       1039  0.99 (0.08)  1.39 (0.15)  1.28 (0.14)
small-deleted split       1039  1.03 (0.35)  0.95 (0.38)  1.06 (0.47)

latency, ms  op/s  get p50  get p99  maximum  refused  start delay p99  merges/splits/failed  wave MiB/s
1 idle       2547  3.77     10.8     168      0        1.33
1 waves      2547  4.43     16.1     178      0        1.65             1/1/0                 181
1 paused     2547  3.63     10.3     633      0        1.15             1/1/0                 87.7
1 slow       2547  3.34     8.65     403      0        1                1/2/0                 101
1 leader     2547  3.42     9.92     203      0        1.02             1/1/0                 93.1
1 rack       2547  3.76     11.6     136      0        1.08             1/1/0                 92.1
plot         2283  4.55     21.2     888      0        1.91
2 idle       2008  3.94     13.1     88.6     0        1.85
2 waves      2008  4.84     18.3     219      0        2.1              1/2/0                 273
2 paused     2008  3.64     9.99     578      0        1.12             1/1/0                 70.8
2 slow       2008  4.61     15.4     579      0        1.92             2/2/0                 130
2 leader     2008  3.68     11.1     204      0        1.17             2/2/0                 117
2 rack       2008  3.69     9.77     123      0        0.98             1/1/0                 68.9
3 idle       2598  3.13     7.98     117      0        0.98
3 waves      2598  3.55     12.9     459      0        1.21             0/1/0                 133
3 rack       2598  3.79     11.9     162      0        1.19             1/1/0                 72.4
```

The repair also misses its corrected roofline. Two of its three runs moved 14% and 6% more than 12 bytes per lost byte, and were slower.
The two earlier runs below moved no excess. The cause was not investigated.

## Before the rooflines were corrected

The rooflines from here on are underestimates, and the conversion times include the script's overhead.

Commit 28cd89c, one machine, in this order. These replace the corresponding figures in the later sections, except that `cap` adds to
[three earlier runs](build-scheduling.md). The peers were not run again. The plot was rendered with `bench/lib/wave.gnuplot` from the run's series, rounded to 0.1 ms, 0.1 s and 1 MiB.

```
plot (wait 1000)  op/s  get p50  get p99  maximum  refused  start delay p99
                  1524  10.5     45.9     923      0        4.96

limits,conversion    write  read  loopback  syncs/s  split roofline  merge (CPU)  split (CPU)
1 (wait 20 with 2)   1.16   1.55  18.8      12269    1.86            7.58 (0.46)  2.25 (3.81)
2                    1.29   1.7   19.6      15855    2.06            6.9 (0.49)   2.56 (3.65)

cap (wait 1)     cap MiB/s  sent   received  idle  seconds  even bound  busiest node bound
                 5.07       98.1%  97.4%     0.4%  36.7     82.7%       90.3%

shapes (wait 12)     MiB   seconds  GiB/s  vs large  read/write/network
large merge          4096  0.44     9.17   1         0/0/0
large split          4096  1.62     2.47   1         0.5/0.25/0.67
large-quarter merge  1024  0.26     3.92   0.43      0/0/0
large-quarter split  1024  0.59     1.7    0.69      0.5/0.25/0.68
small merge          4096  0.45     8.85   0.97      0/0/0
small split          4096  1.93     2.08   0.84      0.5/0.27/0.69
large-deleted merge  1056  0.25     4.17   0.45      0/0/0
large-deleted split  1056  0.56     1.85   0.75      0.5/0.25/0.67
small-deleted merge  1039  0.76     1.33   0.14      0/0/0
small-deleted split  1039  0.95     1.06   0.43      0.51/0.28/0.69

memory (wait 8), MiB  gateway  storage+metadata  storage
uploads               616      96                77
waves                 556      215               194
overload              937      160               223      19432 op/s offered, 4525 served, 98953 refused

limits,conversion       write  read  loopback  syncs/s  split roofline  merge (CPU)  split (CPU)
3 (wait 8 with repair)  1.4    2     22.6      18760    2.34            10.5 (0.34)  2.38 (3.35)

repair           lost MiB  seconds  roofline s  share  read/write/network  CPU s
                 312       1.93     2.04        106%   12.01/1.01/12.07    21.1
```

The plot's p99 rose from 28.2 to 45.9 ms, and the merge's median fell from 10.1 to 7.58 GiB/s. The plot's wait was 9 times that of the earlier run,
and this machine's disk was slower. No run compared the two commits on one machine, so a regression is not excluded.

## Conversion and throughput

Commit 66c0e5f, one machine, in this order. The baseline is 86112b7. Conversions are in logical GiB/s (server CPU s/GiB).

| Run | System | Wait | Merge | Read/write/network | Split | Read/write/network |
|---|---|---|---|---|---|---|
| 1 | restripe | 93 | 10.9 (0.41) | 0/0/0 | 2.56 (3.56) | 0.5/0.25/0.67 |
| 2 | Ceph | 84 | 0.7 (18.2) | 1/1.28/4.04 | 0.29 (17.1) | 1/1.52/4.28 |
| 3 | baseline | 53 | 8.05 (0.59) | 0/0/0 | 2.32 (3.73) | 0.5/0.25/0.67 |
| 4 | restripe | 91 | 9.44 (0.43) | 0/0/0 | 2.6 (3.55) | 0.5/0.25/0.67 |
| 5 | MinIO | 1 | 0.57 (7.2) | 1/1.27/0 | 0.59 (6.16) | 1/1.52/0 |
| 6 | separate | 12 | 2.07 (2.12) | 0.5/0.25/0 | 1.43 (3.78) | 0.76/0.5/0.67 |
| 6 | reencode | 12 | 1.47 (5.22) | 1.01/0.25/1.18 | 1.28 (5.27) | 1.01/0.5/1.34 |
| 7 | restripe | 30 | 10.1 (0.42) | 0/0/0 | 2.43 (3.38) | 0.5/0.25/0.67 |
| 8 | Ceph | 6 | 0.68 (17.2) | 1/1.28/4.04 | 0.6 (17.7) | 1/1.52/4.28 |
| 8 | baseline | 6 | 8.25 (0.55) | 0/0/0 | 2.48 (3.58) | 0.5/0.25/0.67 |
| 9 | SeaweedFS | 7 | 0.4 (13.5) | 1/2.57/1.17 | 0.24 (7.08) | 1.01/2.91/0.91 |

4K is in op/s (server CPU ms/op), and the others are in MiB/s (server CPU s/GiB).

| Run | System | PUT 4K | PUT 1M | PUT 16M | GET 4K | GET 1M | GET 16M |
|---|---|---|---|---|---|---|---|
| 1 | restripe | 2294 (6.44) | 609 (30.5) | 903 (17.2) | 10276 (1.45) | 2523 (7.56) | 4279 (4.73) |
| 2 | Ceph | 593 (27.8) | 369 (42.4) | 915 (18.3) | 3173 (6.32) | 1281 (12.3) | 3006 (6.07) |
| 3 | baseline | 2038 (7.63) | 409 (41.1) | 1283 (11.6) | 8007 (2.28) | 2083 (10.2) | 4827 (4.53) |
| 4 | restripe | 2350 (6.1) | 566 (22) | 1211 (11.4) | 8515 (1.56) | 2517 (7.53) | 4761 (4.47) |
| 7 | restripe | 2681 (5.53) | 626 (20.4) | 1205 (10.6) | 10165 (1.42) | 2743 (7.29) | 5425 (4.03) |

| Limits of run | Write, GiB/s | Read | Loopback | Split roofline | Syncs/s |
|---|---|---|---|---|---|
| 1 | 2.56 | 3.38 | 18.8 | 4.07 | 14581 |
| 4 | 1.45 | 2.4 | 20.5 | 2.63 | 16121 |
| 7 | 1.51 | 2.4 | 22.8 | 2.67 | 16613 |
| `repair`, below | 1.5 | 2.21 | 22.1 | 2.54 | 17624 |

The split's rate hardly changed while its roofline varied by half, so its share of the roofline mostly reflects the variation of `fio`'s result.

## Waves, faults and memory

Commit eb88c94, a second machine. Each latency invocation measured its own peak rate. Times are in ms, and no request was refused. The baseline's latency was not measured.

| Run | Wait | op/s | Get p50 | Get p99 | Maximum | Start delay p99 | Merges/splits/failed |
|---|---|---|---|---|---|---|---|
| idle | 173 | 2042 | 3.95 | 13 | 129 | 1.55 | |
| waves | the same | 2042 | 6.73 | 72.3 | 306 | 2.88 | 2/3/0 |
| rack | 31 | 2554 | 5.39 | 32.9 | 511 | 1.9 | 2/2/0 |
| plot | 115 | 2357 | 5.08 | 28.2 | 751 | 2.15 | |
| paused | 29 | 2511 | 5.42 | 55.2 | 1565 | 2.18 | 3/3/0 |
| slow | 27 | 2398 | 4.27 | 19.6 | 748 | 1.57 | 3/3/0 |
| leader | 8 | 2630 | 5.09 | 58.6 | 741 | 2.02 | 3/3/0 |
| idle | 244 | 2134 | 5.08 | 20.8 | 112 | 2.79 | |
| waves | the same | 2134 | 7.31 | 50 | 351 | 3.25 | 2/2/0 |

In the `plot` run, the split stopped from the rack loss until repair had almost ended.

```
cap (wait 6)     cap MiB/s  sent   received  idle  seconds  even bound  busiest node bound
                 5.07       99.5%  97.8%     1.2%  38.2     79.6%       89.4%

repair (wait 9)  lost MiB  seconds  roofline s  share  read/write/network  CPU s
                 344       2.03     2.05        101%   12/1.01/12.07       23.7

memory (wait 109), MiB  gateway  storage+metadata  storage
uploads                 660      95                73
waves                   563      220               191
overload                927      214               196      17008 op/s offered, 3725 served, 91956 refused

shapes (wait 17)     MiB   seconds  GiB/s  vs large  read/write/network
large merge          4096  0.41     9.83   1         0/0/0
large split          4096  1.69     2.37   1         0.5/0.25/0.67
large-quarter merge  1024  0.27     3.73   0.38      0/0/0
large-quarter split  1024  0.54     1.86   0.79      0.5/0.25/0.68
small merge          4096  0.41     9.8    1         0/0/0
small split          4096  2.08     1.92   0.81      0.5/0.27/0.69
large-deleted merge  1056  0.23     4.44   0.45      0/0/0
large-deleted split  1056  0.6      1.71   0.72      0.5/0.25/0.68
small-deleted merge  1039  0.79     1.29   0.13      0/0/0
small-deleted split  1039  1.03     0.99   0.42      0.51/0.28/0.69
```

## Earlier figures

Commit b5fef2e, another machine of the same type, one run each, with waits of 4 to 24 s. A second Ceph run, with a wait of 730 s, reached 20 to 54% of these rates.

| System | PUT 4K | PUT 1M | PUT 16M | GET 4K | GET 1M | GET 16M | Merge | Split |
|---|---|---|---|---|---|---|---|---|
| restripe | 1995 | 480 | 1406 | 7677 | 2025 | 4566 | 10.3 | 2.82 |
| Ceph | 666 | 435 | 757 | 2686 | 1134 | 2839 | 0.7 | 0.68 |
| MinIO | 556 | 351 | 1053 | 12799 | 4009 | 10784 | 0.75 | 0.23 |
| SeaweedFS | 4059 | 1142 | 664 | 12874 | 4970 | 7415 | 0.51 | 0.25 |
