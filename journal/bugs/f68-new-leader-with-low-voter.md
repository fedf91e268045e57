# F68: each new leader refused writes beside a voter that is low on space

A model-run rolling restart with one or two such voters failed about 1% of its PUTs with 503. A leader starts as soon as a bare quorum has acknowledged its first entry.
The other voters were not current yet, so the space check concluded that every quorum needs the low voter.

For the first 2 s of a term, a voter that is not current is now awaited, and counts as usable for that check only. If it is really down, the tablet grows for 2 s more, which the
128 MiB below the threshold absorb. Waiting and retrying in `Update` was rejected, because it would delay every real refusal.

Test: `TestNewLeaderAwaitsSlowVotersBeforeItRefusesGrowth`.
