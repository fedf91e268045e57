# F1185 to F1187: renamed racks and reboots (open)

A model-run test of the fixes of [F1180](f1180-machine-in-two-racks.md) to F1184 found them. Each repeated two or three times, passes without its trigger, and has an expected failure in `test/openbugs/testdata/machines`. The causes are from reading the code.

| ID | How it showed | Cause |
|---|---|---|
| F1185 | Three metadata servers joined a renamed rack before `node confirm`, and were recorded under the new name. One tablet got 6 of its 12 voters there. `status` was healthy, and the rack's loss made GET and PUT answer 503 | `newFirstRecord` and `RackConflicts.byConfiguredRack` cover only the storage role |
| F1186 | Two machines with several addresses each rebooted, and some nodes stayed silent for 10 s. The failure domain rose to `host`, and 6+3 was split to 3+3. The fourth release passes | The silent nodes are still recorded as up with the former boot IDs, so two machines count as four |
| F1187 | One `deploy` renamed the racks and added hosts, which registered first. All 18 earlier storage nodes got a rack conflict, and PUT answered 503 | No renaming is visible yet, so each rack is recorded under both names |

F1186 comes from the fix of L10, and F1187 from that of L9. Both fixes stay, because those bugs lost data and these do not.
Five patches of these two mechanisms have each left a further order of events, so the next attempt should change the mechanisms: a boot ID is no lasting identity of a machine, and a renaming is inferred from the order of registrations.
