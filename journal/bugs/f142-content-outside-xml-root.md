# F142: XML bodies could have content outside their root element

**Found by** a model's reading of the code.

**Symptom.** A DeleteObjects of two concatenated documents got 200, and deleted only the keys of the first. Every XML body could end in malformed text.

**Cause.** `encoding/xml` stops at the end of the root element, and skips text before it.

**Fix.** The one decoder of request bodies reads to the end. Outside the root it refuses elements, and text other than white space and a byte order mark, with `MalformedXML`.

**Cost.** None.

**Test.** `TestContentOutsideRootElementIsRefused`.
