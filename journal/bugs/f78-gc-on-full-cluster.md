# F78: concurrent moves starved each other on a full cluster

- **Found by** a model-run test of packing.
- **Symptom.** `gc --wait` failed with hundreds of MiB still dead.
- **Cause.** Up to 14 moves per tablet shared space for one row, and the partial rows of failed moves kept it.
- **Fix.** The bound of F77 allows one move per tablet there. A move that runs out of space seals its destination, whose audit frees the partial row, and tablets retry after random delays.
- **Cost.** `gc` on a full cluster starts slowly.
- **Test.** `TestCollectionOnFullClusterNeedsSpaceForOneRow`.
