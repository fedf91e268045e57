# F52: a full metadata server blocked the rebuild of other replicas

In a model-run test of the metadata engine, one of 12 servers was full and another was killed. Half of the lost replicas were not rebuilt: their tablets had chosen the full server,
kept it as a learner because it was up, and promoted nobody until all learners had caught up.

Probes now report whether a server's metadata disk is low or full (under 4 MiB), and the map records that. A tablet drops a learner that is full and never adds one. It adds a server that is low only if no other has
an equally suitable rack, and balancing moves nothing to it. Excluding low servers altogether was rejected, because small shared disks are all low once clients have filled them, and a lost voter must still be replaced.
A timeout for learners was rejected too, since the snapshot of a large tablet can take any time.

Test: `TestFullMetadataServerDoesNotBlockOtherLearners`.
