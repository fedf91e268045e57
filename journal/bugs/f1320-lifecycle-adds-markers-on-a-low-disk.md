# F1320: lifecycle rules added delete markers while the metadata was low on space

- **Found by** a model-run review of `metadata/expire.go`.
- **How it showed.** Clients' delete markers got 507, but an expiration rule still added one for each key of a versioned bucket.
- **Cause.** The pass did not give `deleteTargets` the result of `CheckSpace`.
- **Fix.** It does. Removals go on, and the next daily pass adds the markers that were left out.
- **Test.** `TestLifecycleAddsNoMarkerWhileMetadataDisksAreLowOnSpace`.
- **Cost.** Such a version stays current until the first pass with space, so its own removal is later too.
