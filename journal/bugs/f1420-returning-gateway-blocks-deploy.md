# F1420: the directory of a returning gateway blocks `deploy`

- **Found by** a model-run test of the fix of [F1330](f1330-former-gateway-blocks-deploy.md).
- **Symptom.** A gateway's host left the host list, the master key was rotated and the former one deleted, and the host was listed again. Every `deploy` asked to put that key back.
- **Cause.** A key counts as retired only if the active one follows it in the host's copy, which was not rewritten meanwhile.
- **Open.** That copy looks like one whose key a restore has deactivated, which a newer backup needs. Deleting or rewriting the copies of unlisted hosts would avoid the state, and was not tried: a host that is omitted by mistake may run from that directory.
- **Test.** `test/openbugs/testdata/restore/f1420_returning_gateway_blocks_deploy.py`, an expected failure.
