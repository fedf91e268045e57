# F781: a repeated flag kept only its last value

- **Found by** a model-run test of commands in sequence.
- **Symptom.** `key grant --bucket first --bucket second --rights read` exited with 0 and restricted only the second. `import --prefix a/ --prefix b/` and its `--verify` skipped `a/`.
- **Cause.** That is pflag's behaviour, while `--cohort`, `--rack` and `--host` collect their values.
- **Fix.** Every flag of every command refuses a second, different value, unless it is a list, a quantity or an endpoint. A new flag is covered without a change.
- **Rejected.** Refusing repeated numbers, sizes, durations, profiles and URLs too. Nobody expects both to apply, and wrappers override their defaults that way, as this project's tests do.
- **Cost.** A script that overrides a text flag, such as `--config`, by repeating it must pass it once.
- **Test.** `TestRepeatedFlagIsNeverSilentlyDropped`.
