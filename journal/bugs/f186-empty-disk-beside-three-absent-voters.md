# F186: 12 voters wait with 3 absent and 1 empty

A model-run test of [twelve voters](../twelve-voters.md) found that this cold start needs `declare-lost`, although the manual promised no wait with 9 present.

The manual was wrong, and the behavior stays. These are 4 faults, and 8 replies with data cannot rule out 3 old disks: a write may be on those 3, the 3 absent voters and the emptied one.
Eight voters would have no quorum at all.

`TestColdStartOfTwelveVotersWithThreeAbsentAndOneEmptyWaits` builds that state. The write survives once one absent voter returns, or, with 2 old disks, after `declare-lost`.
