# F1372, F1410: a gateway that had missed an eviction refused a PUT

- **Found by** a model-run test of the fix of F830 (F1372), and a model-run variation of its script (F1410).
- **Symptom.** Long after a change of a bucket's default encryption, a gateway's first PUT to it got 503. The gateway had been down (F1372), or up but unreachable from the gateway that made the change (F1410).
- **Cause.** The eviction goes once to each gateway that is up, and a cached record never expires. The commit refuses the outdated default after the body has been consumed.
- **Fix of F1372.** A gateway drops its cached buckets when the map has it up again.
- **Cost.** After such a return, the first request to each bucket needs the root, as after a restart.
- **Fix of F1410,** and of a PUT that races with the change ([L40](l40-copy-races-with-write.md)). The commit's check is unchanged, so no version ever has an outdated default. After its refusal the gateway registers the last row, keeps the
  body's lease or ticket, reads the content back and stores it with the current default, as a copy would. It uses only existing calls, so it works at every level.
- **A long copy** reports its encryption after 20 s, and could then not start again. One that has run for 10 s now asks the root for the default once, and starts again if its own is outdated.
- **Cost.** None for a PUT that is not refused. A refused one costs a commit, a read and a second write, during which its client waits. Its first content, which can be plaintext, is on the disks until it is collected, as it was after the 503.
- **Rejected.**

  | Option | Why not |
  |---|---|
  | Confirm the default before or with the first row, and not in the commit | A long PUT would publish plaintext after the change has been acknowledged |
  | Encrypt a buffered row again | It covers only bodies of one row |
  | Let the records expire | PUTs would wait for the root, and the race would remain |
  | Keep the refused content by a pin | The collection of an aborted body ignores pins |

- **What remained** is [F1607](f1607-rewrite-outlasts-its-ticket.md): the ticket of a key that had moved during its upload expired in a long rewrite.
- **Check.** Six clients wrote and verified objects of up to 30 MiB for 30 s on real processes, while another gateway changed the default 69 times and `gc` ran every 2 s. 173 of 5,205 PUTs got 503 before, and none of 4,749 after.
- **Tests.** `TestGatewayEvictsBucketsAfterItsOutage`, `TestEncryptedObjects/PutFollowsDefault`, `TestRanges/RewriteOfMovedKey`, `TestLongCopyReplacesAnOutdatedDefaultBeforeItsHeaders`.
