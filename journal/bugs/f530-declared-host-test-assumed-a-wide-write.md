# F530: a test assumed that a write is wide right after a restart

`TestWritesSurviveTheLossOfADeclaredHost` failed in CI with 18 chunks on the hosts instead of 15. Locally, 1 of 48 runs did the same.

The test restarts two nodes at new addresses, and wrote as soon as the root's map had those. The gateway or the tablet can still see the nodes as down then.
Their host has 2 nodes left, 12+3 needs 3, so the write is narrowed to 6+3, as designed.

The test now writes until a row is wide, and asserts the same placement of that row. It verifies the narrow rows too after the host's loss.

[A later review](../eased-tests.md) has made the tests stricter.
