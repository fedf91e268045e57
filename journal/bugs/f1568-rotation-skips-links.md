# F1568, F1635: a rotation skipped a linked `admin.pem`

- **Found by** a model-run test of the operator's tools.
- **Symptom.** After `rotate reissue` every command failed, also `distrust`, so the leaked authority stayed trusted.
- **Cause.** `Issuer.ListFiles` skipped symbolic links.
- **Fix.** It follows links to files, and a linked `administrators`. Each target is rewritten once, and the link stays. A dangling or unreadable link is still skipped, because it may be that of the gateways' certificate.
- **F1635**, from a model-run test of that fix: a link to a copy on a read-only file system failed each `rotate trust` after a random part of the files. `ListFiles` now tries to create the temporary file beside each link's target. If that fails, a link with its holder's name is refused before any change, with the remedy. Any other is a copy, and is skipped as before F1568.
- **Tests.** `TestListFilesReturnsEachLinkedFileOnce`, `TestListFilesChecksThatALinkedFileCanBeReplaced`.
- **Cost.** A rotation writes outside the deployment directory. A read-only target that is in use under another name is skipped without a notice. A linked `administrators` that is read-only fails the first step midway, which can be repeated once it is writable.
