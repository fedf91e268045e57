# F92: a dashboard kept its map from before a restore

In a model-run test of restores, a dashboard ran through a restore, and then reported a healthy cluster during an outage. Map versions start again after a restore.
Its client ignored every lower version, and did not even ask for a map while the cached version was above that of the root's report.

Each answer of a tablet now has its restore epoch, and a later one invalidates the cached map. A delta of a later epoch makes the client fetch the whole map, and one of an earlier epoch is refused.
This covers every command that waits across a restore. Servers still exit, since they cache more than the map.

Test: `TestClientReplacesItsMapAfterARestore`.
