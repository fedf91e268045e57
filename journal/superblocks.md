# Superblocks and `restripe format`

## The problem

Nothing bound a directory to its node. An empty directory could be a replaced disk or a bare mount point, and the node assumed the former. Seven bugs followed, and one loss that had no ID:

| Bug | What the guess cost |
|---|---|
| F308, F318 | Nodes wrote beneath a mount point, and the mount hid those rows. A Decode step there also discarded the journal's records of the hidden files |
| F307 | A restore took the empty listing for proof of a deletion |
| F254 | A new cluster swept the files of an earlier one, whose volume IDs it reuses |
| F311 | A node that took a late node's name made that one count as replaced |
| F138 | A node kept shard files without the storage role, so nothing punched them |
| F283, F284 | Nothing punched a copy of a shard file on another node |
| No ID | Four nodes started before their whole directories were mounted, replaced themselves, and took writes |

Each earlier fix added a rule about what the directory might mean. F307's file shows why no such rule can work: the two histories have identical listings.

## The decision

Store the fact. `shards/` and `journal/` each have a superblock with the cluster, node and initialization IDs, and `identity.json` records that they must. Only `restripe format` declares a replacement.

| Option | Result |
|---|---|
| A marker in `shards/` alone | Misses the unmounted whole directory, which looks like a new node. So the root also refuses an unformatted new ID under a listed name |
| A superblock with content and a checksum | Needs a block on a full disk and a temporary file, and a bad sector would fail the whole disk. An empty file with the IDs in its name is created atomically. The name starts with a format number |
| The cluster ID alone | A second `init` with the same credentials keeps it, so the superblock also has the initialization ID |
| A superblock in `metadata/` | The documented recoveries empty that directory. An empty replica already recovers before it votes |
| A new generation at each `format` | Would refuse the real disk after a mistaken `format` of its mount point, which is when it is needed most |
| Requiring `format` for new names too | A new node has nothing that a mount could hide. Its directory is refused after a late mount, so the mistake is noticed |
| Requiring `format` for gateways | They store nothing |

All calls of a store go through the descriptor of the directory that had the superblock. Listings used the path, and now use the descriptor too.
Pebble and the state files need paths, so each of their opens first compares the node's directory with the one of the start: one `stat`.
A probe costs two more opens of a cached empty file, and the creation of a shard file one.

The change deletes the sweep service of nodes without the storage role, their listings and reports, `refuseForeignNode`, and the `errKeptCopy` protocol with its repeated queries.
A sweep now trims a copy that it must keep to the live rows of its volume.

**Upgrade.** A released directory with shard files gets its superblocks at once. An empty one serves no shard until the tablets have confirmed that they place no byte on the node.
A restore that meets such a node records that it may have missed files.

## What the first version got wrong

- **A running node wrote a removed superblock again.** Its descriptor proves that the directory is the same. But after `mv shards/* /new-disk`, the new superblock would make the future mount point valid.
  `shards/` now fails its disk check instead, and creates no file. `journal/` still gets a new one: a clean-up of all journals (F19) would otherwise stop every node, and a journal's records reach the shard files within 20 s.
- **A node without the storage role waited for a hung shard disk** (F261 again). It now does not access `shards/` once its identity says that it has none. Any other start fails after a minute, and ends on SIGTERM.
- **Two running nodes could not exchange their names.** Each was up under the name that the other claimed. A holder whose own probe reply has another name no longer blocks a listed node.
- **"A known ID never replaces a node" was too strong.** When a replaced disk returned, its successor stayed listed as down, and the cluster was degraded for the whole repair delay.
  A replaced disk now takes its own name back, as it did before, and no other. The successor counts as one that may return.
- **A start failed if it could not remove the superblock from before the registration,** which a power loss had brought back. That removal is now synced, and may fail.
- **The wrapper that compares the directory hid the inode check** of the file system beneath it, which is found by a type assertion. An existing test caught it.

## Tests

`TestRandomMountsAdmitOnlyCompleteNodes` runs the real start, `format` and admission through 40 random steps per seed: unmounted, foreign and exchanged devices at three mount points, exchanged names, and replacements.
A server must be admitted exactly if it has all devices of one node, must find all of its shards, and must change no other node's files. CI runs 300 seeds. One run of 30,000 seeds found no violation in 1.1 million classified starts: 633,005 admitted, 272,390 foreign, 148,740 unformatted and 51,318 without a superblock.
`test/crash/mount_test.go` and `test/disks_test.go` have the scenarios of the bugs.

## Limits

**A disk that refuses to delete (F34).** No call can remove its bytes, and no refusal helps: the client's deletion must still take effect. `status` names the node, and `gc --wait` fails.

**A quarantine (F34).** It follows a loss of the metadata, which is beyond the tolerance. A version that a client deletes in the restored cluster may be locked in a newer backup, and the two histories are [identical there](bugs/f34-collection-leaves-deleted-bytes.md).
Erasing could lose locked data for good, and keeping can be corrected. The only refusal, that of all deletions, would keep the same bytes. `gc --wait` fails until the operator releases the quarantine.

**A drain without a spare node (F281).** If the nodes that are up cannot hold a volume within the failure domain, finishing the drain would delete the shards that give it that tolerance.
Silence does not show that the other node is gone, and removing both would violate the stored domain. So the wait is the refusal, and it names the node.

**A copy beneath the mount point.** A clone has a valid superblock, and is an old disk. So is a mount point that an operator has formatted. Three such nodes are within the tolerance.
