# Advice that counts the loss of a rack

Disks are bought and racked together, and placement prefers one cohort to an even spread. In 7 racks, a seventh of the 12+3 volumes have 3 slots in any given rack.
Its loss leaves them without parity for 14 hours, and the independent model still advised that merge.

## The model

After the loss, volumes fall into two classes by their lost chunks, and the worse is repaired first. For each, the probability of a loss is bounded twice: by the expected number of lost stripes,
and by the probability that enough of all disks fail in time. The first alone is useless for a large cohort, where one disk takes hundreds of stripes. The second alone overstates a wide spread 200 times.

`TestRackLossMatchesSimulation` places 700 volumes on 70 nodes with the cluster's own placement, and fails disks at random in 3,000 trials. Simulation / model: 0.74 (12+3), 0.43 (6+3), 0.48 (12+4).
[The manual](../docs/guide/retuning.md#how-the-advice-is-made) has the figures for a cohort of 12 PB. I first expected 2.2% for 12+3 in 7 racks, from the volumes without parity alone. Those that keep one for 97 hours add 1%.

| How to weigh it | Verdict |
|---|---|
| Add a rate of rack losses to the nines | Nobody has that rate. At one per 100 rack-years it outweighs 12 nines by orders of magnitude in every small cluster, which would all be advised to 3+3 or so |
| Require a parity to remain | It forbids 12+3 on 18 nodes, where the repair takes minutes and the risk is negligible |
| **Limit the probability of a loss, given the loss of a rack** | Chosen. It becomes a second tolerated failure rate, so the existing thresholds and their hysteresis apply unchanged |

The default of 1% is a judgement: it refuses 12+3 in 7 racks at ordinary failure rates, and accepts 12+4 there.
The model assumes that other nodes can take the repair. With 15 nodes in 5 racks they cannot, and `status` then shows the blocked repair.

## Cost

Profiles were ordered by space. They are now ordered by space plus the disk transfers of the conversion and of a year's repairs. A disk can transfer about 80 times its capacity in a year beside its clients, which gives the weight.
That rarely changes the advice: 6+3 to 12+4 costs 0.013 and saves 0.167. It breaks ties such as 3+3 and 4+4, and the operator sees the bytes.

## The scripted year

An idle simulated node costs as much as a busy one, so a year of running nodes would take months. The script stops every node, lets a month of virtual time pass, and starts them again, which also gives 13 cold starts.
Writing it showed that the year's hold after a split also kept a cohort from 12+4, which is cheaper and more durable. The hold now applies only to a less durable profile.
Disks fail only in cohorts that have had their last cheaper profile: the cluster observes almost no disk-days of its own, so one failure looks far worse than the imported rate, and rightly stops merges.
