# F532: four test failures under load

None was reproduced, so each cause is inferred from the message and the code. No limit was changed.

| Test | Failure | Probable cause | Change |
|---|---|---|---|
| `TestStripeIsRepairedInBlocksThatAnotherStripeCannotDecode` | At a load average of 250, no wide row shared a volume with the narrow ones | The open volumes changed between the two sets of writes | The set-up repeats until they share one |
| `TestSiteCostsDoNotGrowWithNodeCount` | At that load it took 287 s instead of 30, and packing allocated 2.9 times as much on 640 nodes as on 32. Seven other runs had 0.5 to 0.85 | The idle rate of 640 nodes, 8 to 15 MB/s over one second, is subtracted for the whole of a long phase | The idle window is 10 s. The clients' requests also grow with the duration, and still count |
| `TestPausedMemberStopsAfterItsCopyHasTakenPart` | With `-race`: "2 of its 3 members refuse connections". 33 other runs passed | The copy's recovery ends a term, and the router, which does not know the copy's address, does not wait for that election | It waits until the holder or the copy leads. 202 runs passed |
| `TestWritesSurviveThreeLeaderCrashes` | With `-race` at a load of 140, seven new members were not all current within 30 s. 90 other runs passed | Unknown; starvation is likely | The failure now names the member and its status |

A first attempt at the third waited for a read instead, and timed out in 6 of 6 runs, although writes commit there. That quorum needs a member whose address differs from the membership's.
Read confirmations probably go only to the recorded address. This was not traced, nor compared with the last release.

**Later.** That was a bug: [F710](f710-reads-at-a-moved-member.md).

The failure of `TestWritesSurviveThreeLeaderCrashes` was not reproduced. With `-race` it passed 300 runs on two threads, and about 120 on one core, in 1 to 4 s each.
Six copies on one core took 25 to 33 s each, so a process with a sixth of a core is near the 30 s that the test allows for one of its waits. With 8 threads per copy, they failed earlier, on the timeouts of the bootstrap's calls.
That fits starvation, and does not prove it. `TestLostVoterIsReplacedBesideAFullServer`, which has also failed once, passed 35 of 35 runs at load averages of 35 to 130, 20 of them on one core. Neither test was changed.
