# F1420: the directory of a returning gateway blocks `deploy`

- **Found by** a model-run test of the fix of [F1330](f1330-former-gateway-blocks-deploy.md).
- **Symptom.** A gateway's host left the host list, the master key was rotated and the former one deleted, and the host was listed again. Every `deploy` asked to put that key back.
- **Cause.** A key counts as retired only if the active one follows it in the host's copy, which was not rewritten meanwhile.
- **Fix.** Retirement is a fact about the key, not about one copy. Any listed host's copy can show it, and `deploy` records the fingerprint in `retired.json` before it overwrites the copies that do. The cluster must still confirm that it does not need the key.
- **Rejected.** Ignoring a copy that lacks the active key: it looks like one whose key a restore has deactivated, which a newer backup needs. Deleting or rewriting the copies of unlisted hosts: a host that is omitted by mistake may run from that directory.
- **Cost.** A file in the deployment directory. The `deploy` that lists the host again needs a running cluster.
- **Test.** `TestReturningGatewayLosesOnlyARetiredMasterKey`. The script passes.
