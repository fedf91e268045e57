# F69: a leader that alone cannot reach the root

A model-run test of the metadata engine cut one server's links to the root's members. It won an election in another tablet, and then refused writes and broke `status`.
It retried its start without end, and the handover of a node that counts as down needs a map from the root.

A leader whose last fetch of the map has failed now asks the other voters to call the root, and hands over to the first that succeeds, unless its own next call succeeds too.
A leader that has started checks this every 2 s. One that is starting does so before it fails the waiting calls, so they move to the successor.

A blind handover with a backoff was rejected. While the root has no quorum, it would replace a leader that accepts writes by one that cannot start.
The cost is 7 calls per check and tablet during an outage of the root.

Tests: `TestLeaderThatAloneLacksTheRootHandsOver` and `TestLeaderOfTwelveVotersThatAloneLacksTheRootHandsOver`.
The original case needs a tablet that shares no member with the root, which takes 24 servers with 12 voters. With those, 0 of 30 PUTs failed.
