# F313: a disk lost its drain and maintenance when two disks exchanged their mount points

- **Found by** a model-run test of the fix of [F294](f294-renamed-node-replaces-voter.md).
- **Symptom.** After a reboot of a drained host in maintenance, two of its disks had each other's mount points and names. One was back in service, without a message.
- **Cause.** The first node to register marked the other as replaced, and `claimName` dropped the intent from that record.
- **Fix.** A node that loses its name to a known node keeps its intent, also after its record has left the map. The intent follows the disk, not the name.
- **Cost.** No command can end the maintenance of such a node until it returns. It expires as usual.
- **Remainder.** A node that an empty disk had replaced lost its intent too. From level 5 on its record keeps it in `FormerIntent`, until the disk returns.
  Keeping it in `Intent` was rejected: the planners would obey a drain or maintenance that no command can end.
- **Tests.** `TestNodesThatExchangeNamesKeepTheirIntents` and `TestReplacedDiskReturnsWithItsIntent`, which failed before.
