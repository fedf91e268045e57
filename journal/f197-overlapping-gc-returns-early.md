# F197: overlapping `gc --wait` commands returned before the bytes were gone (open)

- **Found by** a model-run test of the fix of K22. Several clients each stored objects with a random marker, deleted them, ran `gc --wait` and searched the shard files.
- **Symptom.** After 6 of 129 commands, the marker stayed in packed volumes for another 0.4 to 1.9 s.
- **Cause.** Not traced. A later request may have sealed the destination of a running move, whose chunks then arrived after the audit. The fix of F192 ends that for requested moves, but not for background moves.
- **State.** 152 commands passed after that fix. That proves little, because another run of 74 on an unrecorded build also passed. No fix was tried.
- **Test.** None yet. One could block the write of a background move, delete a member, run `gc --wait`, release the write and search for the marker.
