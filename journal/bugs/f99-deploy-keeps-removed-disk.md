# F99: `deploy` kept the file of a removed disk

- **Found by** a model-run test of operators' procedures.
- **Symptom.** Two files named one directory, so the server with the host's roles could not start.
- **Cause.** Names, ports and roles followed from a disk's position in the list, and no file was ever deleted.
- **Fix.** A disk keeps the index and the roles that its earlier file has, and the files of other disks are deleted.
  With an authority and without the earlier files, `deploy` refuses to assign roles anew; that had taken the metadata role from running servers.
- **Cost.** Adding hosts needs the whole deployment directory, or explicit roles.
- **Test.** `TestDisksKeepTheirNodesAndRemovedOnesLeaveNoFile`, `TestRolesAreNotAssignedAgainWithoutTheEarlierFiles`.
