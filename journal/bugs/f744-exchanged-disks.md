# F744: nodes with different roles accepted each other's disks

- **Found by** model-run tests of mounts: `metadata_disk_on_storage_node_takes_shards.py` and `swapped_disks_of_a_host_are_not_refused.py`.
- **How it showed.** After two disks of a host had exchanged their mount points, shards landed on the metadata disk, or the replicas were ignored and `status` advised `declare-lost`.
- **Cause.** `identity.json` and the superblocks had only IDs, which were compared with each other and never with the configuration.
- **Fix.** Each registration stores the name, and whether the node has the metadata and the storage role. A start or `format` is refused if both the name and those roles differ.
- **Options.** Refusing every other name would end renames, and the harmless exchange of two storage disks, whose nodes exchange their names. Refusing replicas without the metadata role would end the documented move of that role.
- **Format.** The field is written at level 4 too. The former binary ignores it, and the reboots of the upgrade are when disks change their order. If that binary rewrites the file, the next registration adds the field again. A failed write is only logged, so that a node on a full disk serves.
- **Test.** `TestStartRefusesTheDirectoryOfANodeWithOtherRoles`.
- **Cost.** A rename together with a change of those roles takes two starts. A directory is protected only once this release has registered it.
