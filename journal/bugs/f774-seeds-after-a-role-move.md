# F774: a `metadata_disk` on all hosts replaced all seeds at once

- **Found by** a model-run test of `deploy`, `new_metadata_disks_cut_off_restarted_hosts.py`.
- **How it showed.** The new files listed only the new metadata nodes, none of which was a member. Commands timed out, and no restarted host joined.
- **Cause.** A node's port followed from its disk, so the seed's address changed when the metadata role moved to another disk. The removal of a host's first disk did the same.
- **Fix.** The role keeps its port, and the two nodes exchange theirs. The seeds are then the same before, during and after the move.
- **Options.** Listing both sets of seeds leaves storage nodes among them for good, because `deploy` cannot know when the move has ended, and a restore needs every seed. Refusing to move many hosts in one run does not stop two runs in a row.
- **Test.** `TestSeedsOutlastEveryMoveOfTheMetadataRole`. Three assertions of `previous_test.go` expected the changed port, and now expect the kept one.
- **Cost.** The storage node of that disk changes its port, so a host's nodes must restart together.
