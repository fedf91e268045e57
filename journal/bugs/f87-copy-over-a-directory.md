# F87: an old copy, written over a metadata directory

A model-run test of the core copied a snapshot of a server's directory back without emptying that directory. The old manifest replaced the current one, the newer log stayed,
and Pebble replayed it on the old state. The replica had the gap of [F8](f08-corrupt-manifest.md), with every file intact, and destroyed objects as a leader.

The checksum files of F8 refuse that case, because the newer one stays beside the shorter manifest. They missed a copy with another history and a manifest of another name, whose marker wins while the other copy's logs are replayed.
A start now also refuses several manifest markers, unless a crash during the switch of the manifest explains them. That refuses some harmless mixtures too, which costs a copy of the replicas from their leaders.

`TestCopyOverAnotherCopyNeverOpensWithAGap` writes each of 12 states over each other.

**That check refused an intact directory,** as a model's reading of it suspected. It assumed that Pebble creates no log while it switches the manifest, which holds only at a start.
At run time Pebble numbers the manifest, releases its mutex, and later creates the new marker before it removes the old one. A crash between those two calls, after a write had started a log, looked like a mixture.
The marker is now renamed, so no crash leaves two. Comparing the two manifests was rejected, because a mixture can match too.
`TestCrashDuringManifestRotationOpensWithAllSyncedKeys` crashes at every file system call of such rotations.
