# F1185 to F1187: racks and hosts depended on the order of registrations

- **Found by** a model-run test of the fixes of [F1180](f1180-machine-in-two-racks.md) to F1184. F1186 was a regression of the fix of [L10](l10-machine-with-two-addresses.md), and F1187 of that of [L9](l09-unconfirmed-rack.md).

| ID | How it showed | Cause |
|---|---|---|
| F1185 | Three metadata servers joined a renamed rack before `node confirm`. One tablet got 6 of its 12 voters there, `status` was healthy, and the rack's loss gave 503 | Only a new storage node inherited the recorded name |
| F1186 | Two machines with several addresses each rebooted, and some nodes stayed silent for 10 s. The failure domain rose to `host`, and 6+3 was split to 3+3 | The silent nodes kept the former boot IDs, so two machines counted as four |
| F1187 | One `deploy` renamed the racks and added hosts, which registered first. All 18 earlier storage nodes got a rack conflict, and PUT answered 503 | No renaming was visible yet, so nothing was inherited |

## Racks

The earlier fixes tried to keep one rack from being recorded under two names, at each event that could cause it. That cannot work: a new host that registers first looks exactly like a new rack.
The map now tolerates that state. Each copy derives the racks from its present records, without history, for storage nodes and metadata servers alike:

- A pair of a recorded and a configured name is a renaming if most nodes with either name have it. Recorded racks that renamings connect count as one (`Node.GetRack`), which is safe whether the records or the files are right.
- Any other change is a move, with the rack conflict of L9. It concerns at most half of the nodes with either name.

The inheritance at the registration (`newFirstRecord`, `FindRecordedRack`) is deleted. Its return for [F1382](f1382-new-hosts-in-a-divided-rack.md) lost data, and was reverted. The joins now [rank above the recorded racks](f1460-f1461-joined-racks-in-moves.md), instead of replacing them.

| Option | Why not |
|---|---|
| Inherit for all roles, and again at each restart | It rewrites records on a guess. After a corrected typing error, the other rack would need a confirmation |
| Only join racks, and delete the conflict | One wrong file would relocate a slot of most volumes at once, instead of one node's shards after the repair delay |
| Let the minority of a configured rack have the conflict | The new hosts stay down until the confirmation, and voters are not covered |
| Join only if all nodes of a rack agree | One dead disk keeps its former name, and a division never agrees |
| Confirm a whole rack automatically | It obeys a typing error, and cannot be undone by correcting the file |

- **Cost.** If most files of a rack wrongly name another rack, the two count as one until the correction: shards and voters move at once, and writes can be narrower. Before, that rack was down, and rebuilt after the repair delay.
  `CanPlaceProfile` keeps counting recorded racks, so nothing is converted. A change of a node's rack or roles visits all nodes three times in each copy of the map. `upgrade finalize` is refused while it would join racks.
- **Limits.** While at most half of a rack has restarted with its new name, and at least as many new nodes have that name, those nodes look like a move, and have a conflict until more follow or until their confirmation.
  Metadata servers in such a minority, or that really move without a confirmation, [join both racks for voters](f1290-unconfirmed-move-of-metadata-servers.md).

## Hosts

A boot ID identifies a machine only among the records of one boot. When a node restarts under the same host name with a boot ID that the map has never had, the same edit now gives that ID to all records with the former one.
The records of a machine therefore change together, and no order of starts changes the number of hosts. If the node has in fact moved, the others correct their records with their next answer, and the count is the former one until then.

| Option | Why not |
|---|---|
| Raise the domain only on nodes that have just answered | The placement would still count the machine twice, and every edit would need the detector's evidence |
| Store the unified host for good | Containers that keep their addresses and move between machines would end as one host |
| Never raise the domain on undeclared machines with several addresses | Five such machines would never get the domain `host`, which was L10 |
| Also count absent machines, and delete `HasUncertainHosts` | A cluster of containers whose addresses change in a reboot would be one host beside a dead disk, and refuse writes |

- **Cost.** A reboot rewrites the records of its machine once more, and the root's leader visits all nodes twice.
- **Limit.** A reboot is not recognized if the first node to register is new or has a new address. The machine then counts twice until its other nodes are down or back.

## Tests

`TestRacksAreSafeAndIndependentOfTheOrderOfChanges` compares 6,000 states of random histories with maps that are built at once. `TestNewHostCountsInARenamedRack` replaces `TestNewHostJoinsARenamedRackUnderItsRecordedName`.
`TestRackWithTheNameOfAnotherConvertsNoData`, `TestRebootKeepsTheHostCount` and `TestNodeThatKeepsItsAddressOnAnotherMachineIsNoReboot` are new. The three scripts pass.
One layout each of `TestRackConflicts` and `TestConfirmationIncludesTheWholeRenamedRack` moved a whole rack, which is now a renaming. They got further nodes that stay, so that they still test a move.
