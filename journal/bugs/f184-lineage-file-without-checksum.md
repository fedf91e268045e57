# F184: one flipped bit on one node quarantined all shard files

- **Found by** a model-run test of the fixes of K1 and F139.
- **Symptom.** A flipped bit in `moved_bytes` of one node's `root-lineage.json` made the root report lost moves. One in the token made that node refuse deletions.
- **Cause.** The file had no checksum, and one witness suffices to show a regression.
- **Fix.** Format 3 of the file has a checksum. A node refuses to start with a wrong one, as it does with invalid JSON, and the error says what to do.
- **Rejected.** Starting with the empty lineage: the node would then accept a second root. Requiring two witnesses: a real regression may have only one that is up.
- **Cost.** The node stays down until the file is deleted. A file of format 1 or 2 is unprotected until the node next saves it.
- **Test.** `TestFlippedBitDoesNotChangeTheLoadedLineage` flips every bit.
