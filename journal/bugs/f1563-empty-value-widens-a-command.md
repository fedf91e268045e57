# F1563: an empty selector widened a drain or a removal

- **Found by** a model-run test of the operator's tools: `node drain --rack r1 --host "$HOST"` and the same `node remove`, with an unset variable.
- **Symptom.** Both succeeded, and every node of the rack was removed.
- **Cause.** pflag parses an empty list as no item, and most commands took an empty string for an omitted flag. `node rebalance --stop --cohort`, `key list --customer`, `import --prefix` and `--config` had the same fault. The last fell back to the cluster of `RESTRIPE_CONFIG`.
- **Fix.** `refuseEmptyValues` refuses an empty flag or argument in every command. Exempt are the flags that `deploy` stores, which an empty value clears, `--cursor`, and the `--prefix` of `bench`.
- **Cost.** A script that passes an empty value for a default must omit the flag.
- **Tests.** `TestEmptyFlagIsRefusedUnlessItHasAMeaning`, `TestEmptyArgumentIsRefused`.
