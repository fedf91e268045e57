# F90: a lifecycle filter with an empty size or an attribute expired the whole bucket

**Found by** a model-run test of S3 semantics.

**Symptom.** `<ObjectSizeGreaterThan></ObjectSizeGreaterThan>` and `<Filter Prefix="logs/"/>` got 200, and the rule selected every object.

**Cause.** The strict decoder compared the elements of a document with those of its decoded form in one direction only, and ignored attributes. An empty number decodes as 0.

**Fix.** For all stored configurations, it also refuses an element that has gained a value, and any attribute but a namespace or schema.

**Cost.** None. Rules that were stored earlier cannot be told from intended ones, and stay.

**Test.** `TestLifecycleConditionThatDecodingWouldLoseIsRefused`.

**A remainder,** from a model-run reading of that fix. The decoder counted the elements of a path over the whole document. A tag without `<Value>` gains one in decoding, which hid a second `<Value>`
in another tag, and the rule then used only the last. Repetition is now determined within each parent. `TestRepeatedElementIsRefusedBesideAnOmittedOne` showed it.
