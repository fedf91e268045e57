# F143: parts reported the former checksum algorithm after a copy onto itself

**Found by** a model's reading of the code.

**Symptom.** After such a copy had given a multipart object a SHA256, a read of a part and GetObjectAttributes returned the part's CRC32. That value matched the bytes, but not the object's algorithm.

**Cause.** The copy replaces only the object's record.

**Fix.** A lookup omits the checksum of a part whose algorithm is not the object's. Rewriting up to 10,000 part records in the copy's transaction was rejected.

**Cost.** A client cannot verify a single part of such an object.

**Test.** `TestPartsReportNoChecksumOfFormerAlgorithm`.
