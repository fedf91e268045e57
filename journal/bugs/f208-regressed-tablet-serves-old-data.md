# F208: a tablet that had lost a change of its members served old data

- **Found by** a model's reading of the fix of [F205](f205-refused-root-reports-health.md), and then shown on real processes.
- **Symptom.** Seven members of an object tablet returned on disks from before a drain, while the root kept running. After 20 s, GETs returned a deleted object and DELETEs were acknowledged.
  `status` called the keys unavailable, with a tolerance that was not negative and no remedy.
- **Cause.** The root refused the leader's lineage, which stops only the controller. Quorum reads compare the membership with the root's record, but calls to the leader did not.
- **Fix.** A leader of an object tablet refuses calls while the map records a membership that it lacks after a linearizable read. The error names the remedy. An unavailable tablet has a negative tolerance.
- **Rejected.** Refusing to lead: no backup could then be taken, so the tablet's older keys would be lost too. Refusing after the root's answer: the waiting calls run before it.
- **Cost.** The keys of such a tablet get 503 until the current disks return or a restore. Each call reads the cached map.
- **What remains** is [K2](k02-old-disks-and-silent-voters.md): a server that has no map yet, or whose root has regressed too, has no record to compare with.
- **Test.** `TestTabletThatHasLostAChangeOfMembersServesNoOldData`, which also restores the tablet.
