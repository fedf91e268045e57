# F1543: an import misordered a delete marker and a version of one second

**Found by** a model-run test of clients and imports, with versitygw 1.12 (`f1543_import_misorders_a_marker_of_versitygw.py`).

**How it showed.** A client replaced a key by DELETE and PUT within a second, and later overwrote it. `import` and `--verify` exited with 0, but the cluster had the marker above the PUT. After a rollback the source served that version, and the cluster answered 404.

**Cause.** versitygw lists the markers of a page before its versions, with dates in whole seconds. `insertEntry` ordered them by date, and a tie made the marker the newer one.

**Fix.** That store's version IDs are ULIDs, and it sorts a key's versions by them. So two ULIDs are compared instead of their dates. If one of a tied pair is `null`, which takes a change of the versioning in that second, the key fails. `--verify` reports an earlier copy with the wrong order.

**Rejected.** Failing every tie: S3 and this cluster also have whole seconds, and their listed order is right. So another store that groups its markers, with other IDs, would still get the listed order in a tie. None is known.

**Tests.** Two scenarios of `TestImportReadsListingsOfOtherStores`; one has all 32 histories of five entries in one second.

**Cost.** No request. A key with such a `null` tie is not copied until its marker is deleted in the source.
