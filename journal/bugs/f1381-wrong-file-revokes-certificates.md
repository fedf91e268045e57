# F1381: a copy of the wrong credentials file revoked two current certificates

- **Found by** a model-run test of the fix of [L33](l33-former-certificate-keeps-a-role.md), which had caused it.
- **Symptom.** The file of a new host with more roles was briefly copied over that of a running node. That node's certificate was revoked, and after the advised `reissue` the new host's too.
- **Cause.** The root took any certificate with other roles for a successor, unless a third node was already using it.
- **Fix.** A node reports the name in its certificate (`CertificateHolder`, level 5). A certificate with another name than the node's neither replaces one nor is replaced.
- **Rejected.** Refusing to reload a file with another name: a node can also start with it.
- **Cost.** The name is in each node's record twice. A shared certificate is not revoked when its last node changes its roles.
- **Test.** `TestChangeOfRolesRevokesTheReplacedCertificate`. The script passes.
