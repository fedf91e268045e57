# F89: invalid DeleteObjects entries deleted objects

**Found by** a model-run test of S3 semantics.

**Symptom.** An empty `<VersionId>` deleted the current version. Of two `<Key>` elements the last won, `index<br/>.html` deleted `index.html`,
and `&#xD83D;&#xDE00;` deleted the key U+FFFD U+FFFD.

**Cause.** `encoding/xml` silently drops or replaces what does not fit a string field, and an empty string stood for an absent element.

**Fix.** An entry is decoded as a list of its children. One with an empty version ID, a repeated or nested element, an attribute or stray text
gets an error of its own. An unknown element beside the entries fails the request, and so does a reference to a surrogate in any document, which is not well-formed XML.

**Cost.** A client that sends an empty `VersionId` for "none" must omit it.

**Tests.** `TestInvalidDeleteEntryDeletesNothing`, `TestReferenceToSurrogateDeletesNoOtherKey`.
