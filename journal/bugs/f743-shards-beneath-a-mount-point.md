# F743 (L5): `format` hid the shards that a new node had stored beneath its mount point

- **Found by** a model-run test of new hosts, `new_nodes_store_shards_beneath_missing_mounts.py`.
- **How it showed.** Five new nodes started before their disks were mounted, and took writes. After the mount they exited with the advice to run `format`. That succeeded, and objects were unreadable with every node up.
- **Cause.** Nothing recorded on which file system a node had kept its files, so a late mount looked like a replaced disk.
- **Fix.** A storage node reports the mount points of its directory, shards and journal, and the map keeps them. `format` asks a seed for those of the name's holder. It refuses if a mount has appeared below one of them and the volumes still place bytes on that node, and the error says where the files are.
  The message for a hung disk no longer advises to format the unmounted directory.
- **Options.**

  | Option | Why not |
  |---|---|
  | Require `format` for new names | The operator would format the bare mount point just as well, and every deployment script would break |
  | Refuse a directory that is no mount point | Directories as disks are a requirement |
  | Look beneath the mount with `open_tree` | Exact, but needs `CAP_SYS_ADMIN`, and `format` runs as the server's user |
  | Refuse whenever an unreadable stripe needs the node | Accepts the first three such formats, and needs an override for disks that have really failed |
  | Read `/proc/self/mountinfo` | systemd bind-mounts a unit's writable directories, so the server and `format` would disagree. The device numbers of the parent directories agree |

- **Tests.** `TestFormatRefusesADiskThatIsMountedOverShards`, `TestFindHidingMountPoint`.
- **Cost.** A field of the node's record and one call, at level 5. `format` takes up to 2 s longer for each of up to 5 seeds that hang. A host that was reinstalled with a mount where it had none waits for its rebuild, or takes new names.
- **What remains.** The new node still stores its shards on the parent file system until the mount. They are intact there, and serve reads.
- **Independent test.** `format_hides_shards_without_seeds.py` showed that a trailing slash in `directory` skipped the check, and that a stopped cluster did. Both are fixed, the latter with [L4](l04-format-of-a-bare-mount-point.md).
