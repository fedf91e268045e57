# Spreading the repair of a rack

**Problem.** At the site a rack's repair took 42 s, 2.8 times its limit, and the busiest machine needed 36 s at its cap ([time breakdown](time-breakdown.md)).
The slots of a volume were evenly spaced on the ring, so for a whole pass of 1,320 volumes the two racks 11 positions from the lost one were in all of its volumes, and some racks in none.

**Method.** A model placed volumes with the real `Pool`, planned each repair with `erasure.NewPlan`, and chose builders greedily. For the former ring it gives 2.24 where the site measured 2.4.
Loads are the busiest host's bytes over the mean, averaged over the lost racks. Risk is the share of 66,000 trials in which a rack and 30 further nodes fail at once and destroy some 12+3 volume; its standard error is 0.07 at 3%.

## Options

33 racks of 4 hosts with 30 disks, 1,500 volumes. "Unequal" has racks of 2 to 6 hosts.

| | Repair sent: 12+3, 6+3 | Unequal | Split: sources, targets | Unequal | Risk |
|---|---|---|---|---|---|
| Evenly spaced slots | 2.24, 3.26 | 2.44, 3.17 | 1.11, 1.11 | 1.15, 1.15 | 3.1% |
| A new order of the racks for each 11 volumes | 1.51, 1.68 | 1.69, 1.76 | 1.09, 1.14 | 1.45, 1.49 | 3.0% |
| 3 volumes exchange their nodes at random | 1.64, 2.07 | 1.63, 2.03 | 1.07, 1.14 | 1.13, 1.23 | 3.0% |
| **A transversal design** (`blockLayout`) | **1.44, 1.50** | **1.52, 1.57** | 1.07, 1.17 | 1.06, 1.18 | 2.8% |

- Reordering the racks moves the sampled points unless all racks are equal, so nodes are drawn as if at random and the split suffers. Free space that differs by 20% is enough: 1.48 against 1.22.
- The random exchange left the racks at certain distances in the same half, which 6+3 pays for. With 32 racks it also doubled the risk, because nearly equal node sets became unrelated ones.
- No random choice gets below about 1.45: a host shares 13 node sets with a rack, with a deviation of 20%. The design balances the pairs of hosts, and the incomplete second pass and the choice of sources add the rest.
- Rounding a pass down to whole blocks gave 3.3% of risk, because the second pass began earlier. It is rounded up.

## Other clusters

| Before → after | Repair sent: 12+3 | 6+3 | Split targets | Risk |
|---|---|---|---|---|
| 600 volumes | 2.41 → 1.52 | 3.78 → 1.66 | 1.39 → 1.47 | 1.8 → 1.9% |
| 4,000 volumes | 1.95 → 1.26 | 2.38 → 1.30 | 1.07 → 1.04 | 5.8 → 5.6% |
| 15,000 volumes | 1.52 → 1.14 | 1.76 → 1.14 | 1.05 → 1.03 | 20 → 19% |
| Racks of 2 to 6 hosts | 2.44 → 1.52 | 3.17 → 1.57 | 1.15 → 1.18 | 3.5 → 3.1% |
| 32 racks of 2 hosts with 60 disks | 2.20 → 1.25 | 2.66 → 1.28 | 1.08 → 1.08 | 3.8 → 3.1% |
| 20 racks of 2 hosts with 100 disks | 1.48 → 1.22 | 1.77 → 1.21 | 1.05 → 1.05 | 8.2 → 4.6% |
| 100 racks of 40 disks | 7.16 → 1.59 | 8.73 → 1.71 | 1.07 → 1.11 | 1.8 → 1.0% |
| 8 racks of 16 hosts | 1.16 → 1.12 | 1.44 → 1.23 | 1.22 → 1.14 | 92 → 89% |
| A cohort of 792 nodes in 33 racks (unchanged) | 1.65 | 1.85 | 1.03 | |
| A cohort of 812 nodes in 7 racks (unchanged) | 1.21 | 1.29 | 1.05 | |

The risk follows the number of node sets, which is one per 5 volumes as before. Within the first pass it is 3% higher, with 272 sets for 264.
A merge joins the halves of one volume, and all 15 slots are still on distinct nodes and spread over the racks, so it moves nothing.

## Costs

- A part of a pass gives racks their parity slots at random, where the former ring was exact. That shows on hosts only below one pass (the first row).
  It matters for rings with one host per rack and few volumes ([wave rate](wave-rate.md)), so a ring under 2,000 nodes keeps the even spacing, and so does a cohort of that size.
- A placement looks up 255 nodes instead of 15.
