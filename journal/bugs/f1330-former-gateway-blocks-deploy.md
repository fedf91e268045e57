# F1330: the directory of a former gateway made `deploy` refuse a retired master key

- **Found by** a model's reading of the fix of [F1002](f1002-deploy-refuses-a-retired-master-key.md), and confirmed by a unit test.
- **How it showed.** A gateway left the host list, and the master key was then rotated and the former one deleted. Every `deploy` asked to put it back.
- **Cause.** A key counts as retired only if the active one follows it in the host's copy. The copy of an unlisted host is never rewritten, so it lacks the active key.
- **Fix.** Only the copies of listed hosts are checked, which are those that `deploy` overwrites. If no listed host has one, the others count, so that a damaged administrator's file does not reach new gateways.
- **Test.** `TestDirectoryOfAFormerGatewayKeepsItsRetiredMasterKey`.
- **Cost.** None. A `deploy` that replaces all gateways at once still needs such a directory to be deleted, and its error names the file.
