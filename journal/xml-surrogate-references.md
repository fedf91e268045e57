# DeleteObjects deleted another key for a reference to a surrogate

**Found by** a model-run test of S3 semantics, as a lead.

**Symptom.** The key `&#xD83D;&#xDE00;` was reported as deleted under the name U+FFFD U+FFFD.

**Cause.** XML forbids such references, and `encoding/xml` replaces them silently.

**Fix.** A document with one gets `MalformedXML`.

**Test.** `TestReferenceToSurrogateDeletesNoOtherKey`.
