# K39: no write raced with a metadata rollback

A model-run review found that since `f84425c` the rollback test waits for the restarted server. Without that wait it passed 3 of 3 runs on today's code.

The former check was still wrong: it allowed no refusal while the cluster's only metadata server had not started to listen, and such a refusal is permitted.
`TestWritesThatRaceWithMetadataRollbackKeepTheirBytes` restores the race. Two gateways write from the moment of the restart, only `Unavailable` may be repeated, and both must read every acknowledged write. The product did not change.
