# L33: a node's former certificate kept a role that the node had lost

- **Found by** a model-run review of the manual, which admitted it.
- **Symptom.** After `deploy` had taken the role `gateway` or `metadata` from a node, its former file still fetched all secret keys.
- **Cause.** `deploy` works offline, and nothing else knew of the change.
- **First fix.** The root revoked a node's recorded certificate in the edit that recorded a new one and the loss of a role. The other two parts of L33, about removals, are fixed with [F779](f778-revocation-by-name.md).
- **What that missed.** A certificate that was replaced when its node gained a role; one with a further role that the node had only reloaded; and a loss together with a new port, as after `metadata_disk`, or with a new disk.
  The root knew the roles of the node, not those of its certificate.
- **Fix.** A node reports the roles that only its certificate has (`SurplusRoles`, level 5, instead of [F1081](f1081-role-lost-before-the-certificate.md)'s `FormerRoles`). The root revokes a certificate whose successor has other roles,
  unless a third node has either, or the successor is itself revoked.
- **Rejected.** Revoking on every change of the serial number: a rotation would add one entry per node, and an operator could not return to the previous file.
  A new generation from `deploy`: `credentials revoke NAME` would miss it until the node had run with it. A list of predecessors in the certificate: the root gets it through the node's word, so any node could revoke any certificate.
- **Cost.** Undoing a change of roles needs `deploy` again, and not the former file.
- **Open.** The root never sees a file that `deploy` replaces before a node has loaded it. It matters only if that file has left the deployment directory. Below level 5, the same holds for one that was loaded without a restart. `l33_unloaded_certificate_stays_valid.py` is its expected failure.
  Two more designs were rejected by reading. If `deploy` revoked the file that it replaces, it would need the cluster, and could cut off a node that is just loading that file.
  A counter in the certificate, below which the root revokes the name, would lock out a node whose file was issued anew after its loss.
- **Tests.** `TestChangeOfRolesRevokesTheReplacedCertificate`, `TestNewDiskWithOtherRolesRevokesTheReplacedCertificate`, `TestReloadedCertificateWithAnotherRoleRevokesTheReplacedOne`.
