# F1081: a certificate kept a role that its node had lost one restart earlier

- **Found by** a model-run test of the fix of [L33](l33-former-certificate-keeps-a-role.md): `former_certificate_keeps_role_after_two_restarts.py`.
- **Symptom.** A node restarted with its new configuration, and later with its new certificate. The former one could still fetch all secret keys.
- **Cause.** The revocation needed the roles and the serial number to change in one edit.
- **Fix.** The node's record keeps the roles that only its certificate has (level 5). `SurplusRoles` of [L33](l33-former-certificate-keeps-a-role.md) has replaced the first field for that, `FormerRoles`.
- **Rejected.** Revoking at the loss of the role would lock out the node, which still uses that certificate.
- **Cost.** A field in the node's record.
- **Test.** `TestChangeOfRolesRevokesTheReplacedCertificate`.
