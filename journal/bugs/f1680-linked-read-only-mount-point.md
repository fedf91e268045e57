# F1680: a rotation failed on a linked file that is a read-only mount point

**Found by** a model-run test of the fix of F1635.

**How it showed.** Each `credentials rotate trust` failed after it had rewritten some of the files. The deployment directory had a link to a copy of `admin.pem`, which was mounted read-only in a writable directory.

**Cause.** `checkReplacement` only created a temporary file beside the target. The rename onto a mount point fails.

**Fix.** It also reads the flags of the target's mount, so such a target is skipped or refused like any read-only one. A writable mount point still fails the step, because it cannot be replaced atomically.

**Test.** `TestListFilesSkipsALinkToAReadOnlyMountPoint`, which needs the right to mount.

**Cost.** One `statfs` for each link.
