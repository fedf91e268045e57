# F83: a copy onto itself that named a checksum algorithm changed a multipart ETag

**Found by** a model-run test of S3 semantics.

**Symptom.** In an unversioned bucket, the ETag `...-1` became a plain MD5, although the manual says that such a copy keeps it.

**Cause.** The new checksum needs the data, so the gateway wrote a new object.

**Fix.** The gateway only reads the data, and stores the checksum with the attributes, under the condition that the content is unchanged.
Copying the old ETag to a new single-part object was rejected, because its suffix would name parts that no longer exist.

**Cost.** None. The parts keep the checksums with which they were uploaded.

**Test.** `TestCopyToSameKey/Checksum`.
