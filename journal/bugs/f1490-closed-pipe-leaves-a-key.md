# F1490: `key create` into a closed pipe left a valid key that nobody had seen

- **Found by** a model-run review, and confirmed on processes.
- **Symptom.** `restripe key create --customer acme | true` ended without a message, and the new key stayed valid.
- **Cause.** Go ends a process whose write to a broken standard output raises SIGPIPE. That preceded the revocation, which follows every other failed write.
- **Fix.** A command ignores SIGPIPE before it prints a secret.
- **Limit.** A write that the pipe has accepted counts as delivered, even if its reader then exits without reading.
- **Cost.** None.
- **Test.** `TestKeyWhoseSecretGoesToAClosedPipeIsRevoked`.
