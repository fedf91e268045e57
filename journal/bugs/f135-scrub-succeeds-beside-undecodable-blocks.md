# F135: `scrub --wait` succeeded beside undecodable blocks

- **Found by** a model's review of the fix of F6.
- **Symptom.** The command exited with 0 while an object was unreadable.
- **Cause.** A scrub skips the listed blocks, and the command waited only for the scrub backlog.
- **Fix.** It also waits for the Decode steps that follow the scrub, and fails if undecodable blocks remain.
- **Test.** `TestUndecodableBlockIsSkippedAndDecodedAfterANodeReturns` in `test/crash` required that success, and now requires the failure.
