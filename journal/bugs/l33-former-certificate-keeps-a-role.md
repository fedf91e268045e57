# L33: a node's former certificate kept a role that the node had lost

- **Found by** a model-run review of the manual, which admitted it.
- **Symptom.** After `deploy` had taken the role `gateway` or `metadata` from a node, its former file still fetched all secret keys.
- **Cause.** `deploy` works offline, and nothing else knew of the change.
- **Fix.** The root revokes a node's recorded certificate in the edit that records a new one and the loss of a role. The other two parts of L33, about removals, are fixed with [F779](f778-revocation-by-name.md).
- **Rejected.** Revoking on every change of the serial number: a rotation would add one entry per node, and an operator could not return to the previous file.
- **Cost.** Returning a role needs `deploy` again, and not the former file.
- **Limit.** Only the certificate that the node last ran with is revoked. One that was replaced earlier, when the node gained a role, stays valid until it is revoked by its serial number or name.
- **Test.** `TestLossOfARoleRevokesTheReplacedCertificate`.
