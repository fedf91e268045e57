# F1568: a rotation skipped a linked `admin.pem`

- **Found by** a model-run test of the operator's tools.
- **Symptom.** After `rotate reissue` every command failed, also `distrust`, so the leaked authority stayed trusted.
- **Cause.** `Issuer.ListFiles` skipped symbolic links.
- **Fix.** It follows links to files, and a linked `administrators`. Each target is rewritten once, and the link stays. A dangling or unreadable link is still skipped, because it may be that of the gateways' certificate.
- **Test.** `TestListFilesReturnsEachLinkedFileOnce`.
- **Cost.** A rotation writes outside the deployment directory, and fails at its first step if a target's directory is read-only.
