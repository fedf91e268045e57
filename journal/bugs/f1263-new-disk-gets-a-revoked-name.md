# F1263: `deploy` gave a new disk a revoked certificate

- **Found by** a model-run test of `deploy`, `f1263_deploy_gives_a_new_disk_a_revoked_name.py`.
- **How it showed.** After a disk had been removed, the server of the host's next new disk exited with 3.
- **Cause.** A new disk takes the first free name, which `node remove` [has revoked](f778-revocation-by-name.md). `deploy` issued generation 0 of it, or kept the former file if one run replaced the disk.
- **Fix.** For a new disk under a former name, `deploy` asks the seeds, and replaces a revoked file as `credentials reissue` does. If no seed answers, it names the file. A removed node that stays in the list stays revoked.
- **Rejected.** Never reusing a name: `deploy` cannot tell a replaced disk from a moved directory, or from a line that was deleted by mistake and restored, and those must keep their names.
  Asking for every new node would delay a large extension by 5 s per batch if one seed is silent.
- **Tests.** `TestNewDiskJoinsUnderTheNameOfARemovedNode`, `TestOnlyAReusedNameIsCheckedForRevocation`.
- **Cost.** Such a run connects to the seeds, and waits up to 5 s per 32 reused names and generation if one is silent.
