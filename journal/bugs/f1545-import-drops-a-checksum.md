# F1545: an import dropped the checksum of an object with an empty last part

**Found by** a model-run test of clients and imports (`f1545_import_drops_checksum_with_an_empty_part.py`).

**How it showed.** The copy had no composite checksum, and `import` and `--verify` exited with 0.

**Cause.** `fetchPartSizes` took a size of 0 for a refused request, so the parts counted as unknown. An empty multipart object was copied by PutObject, with the same effect.

**Fix.** A refusal is told by its error. The last part may be empty, and is not read, because no range selects it. An empty multipart object is copied as an upload of one part. MinIO answers 416 for an empty part, which the first fix missed. That counts as a size of 0 if the store has confirmed the number of parts, and the others add up to the whole.

**Test.** The scenario "empty last part" of `TestImportKeepsAttributes`.

**Cost.** Three more requests for an empty multipart object. `--verify` reports the earlier copies without their checksum.
