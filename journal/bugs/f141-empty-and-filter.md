# F141: a lifecycle filter with an empty `And` expired the whole bucket

**Found by** a model's reading of the fix of [F90](f90-empty-lifecycle-condition.md).

**Symptom.** `<Filter><And/></Filter>`, as a template with an empty list of conditions produces it, got 200 and selected every object.

**Cause.** Validation did not count the conditions of `And`.

**Fix.** It gets `MalformedXML`. Users report that AWS also refuses an `And` with one condition. That has only one meaning, and stays valid.

**Cost.** None. Stored rules stay as they are.

**Test.** `TestInvalidLifecycleRulesAreRefused`.
