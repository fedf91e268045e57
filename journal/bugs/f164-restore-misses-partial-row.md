# F164: a restore missed a partial packed row whose first chunk was gone

- **Found by** a model-run test of the operator's tools.
- **Symptom.** The node of slot 0 had a new disk, and the file of an unused slot reported data in the row's blocks. The release deleted 2 of 50 objects. On XFS a mere read of that file sufficed.
- **Cause.** The search tries falling slot counts, and stopped at the first that an allocated file contradicted.
- **Fix.** A file contradicts a count only if its block matches its checksum. A header that is decoded under a lower count stays ambiguous, as before.
- **Cost.** One call for each such file.
- **Test.** `TestPartialRowIsFoundAlthoughAnUnusedSlotHasAllocatedItsBlock`.
