# Detailed rules: operations

The manual explains the mechanisms. This file keeps the special cases, constants and figures that it had at ebb20e5, when it was cut from 58,000 words to under 30,000. The code has the current values.

## Manage nodes

The `restripe node` commands select nodes by `NAME...`, `--host HOST`, `--rack RACK` and `--cohort NAME`, in any combination. Those that report take `--json`.
The cluster stores each request, so the work goes on after an interrupted command or a failover, and during a wave. Repeat a command with `--wait` to wait again.

`restripe node list` shows each node's state, shards, bytes and tablet replicas, and what a drain is waiting for.

### Add hosts

1. Append the hosts to the list, and deploy again with the same flags.
2. Start the new hosts' servers. They join, and get new volumes and tablet replicas.
3. If a new host has the metadata role, copy the other hosts' files again too. They read the longer `seeds` at their next start.
4. To move existing shards onto the new nodes:

```sh
restripe node rebalance --dry-run    # the bytes to move, and each node's bytes before and after
restripe node rebalance --wait       # --cohort NAME limits it
restripe node rebalance --stop       # repeat the previous command to resume
```

A rebalance gives each node its cohort's bytes in proportion to its capacity. It never weakens a volume's
spread over racks, so nodes that all sit in one rack may stay below their share. It ends when no move would help two nodes that differ by
more than 5%, and waits for nodes that are down or in maintenance. Volumes opened after its start stay where they are.

The only shards that it moves between cohorts are those of shared volumes. Each returns to the cohort that has most of its slots,
if that cohort is selected and has the nodes, racks and space. The policy then converts it.

A volume waits for its running conversion, but not for a paused one, whose parity is built again if a parity slot moves.
`--wait` prints why volumes are waiting. If all that remain are blocked, it fails with their reasons, and the rebalance stays active until `--stop`.

### Move a node to another address

Stop the node, copy its directory or change its `address`, and start it. It keeps its ID, and is accepted once its former address no longer answers.
While the former server runs, the copy is refused and exits with 3. Delete the former directory: if it started while the node is down, it would return as an old disk.
A server that is only paused or cut off is replaced in the same way, and exits when it returns. Its directory stays usable: to go back to it, stop the copy and start it.

A changed host applies at once, and can narrow the volumes. Set `host` in a server's file before its address changes:
otherwise the address names the host, and nodes that are up at two addresses count as two hosts. That can raise the failure domain to `host`, and then narrow the volumes until you lower it.

### The failure domain

Data survives the loss of one failure domain: a `node`, `host` or `rack`. The cluster raises this setting to what every policy attains on the nodes that are up.
Conversions, drains and removals that would violate it are refused. Only you can lower it:

```sh
restripe settings --failure-domain host
```

It then stays lowered until the policies have lost the larger domain and attain it again. Every node stores it, so a restore keeps it.

A moved node, a confirmed rack or a new cohort can leave too few hosts or racks for a policy. Volumes then get the widest profile that fits, and return to the policy once that fits.
`status` and `wait healthy` name the fitted profile, the cluster is unhealthy until the volumes have it, and `convert --wait` fails. Pauses and caps apply to these conversions, and the conversion window does not.

### Change a rack or cohort

A new rack can move a node's shards, and a new cohort can convert every volume that it has a slot of. The cluster therefore keeps the recorded
`rack` and `cohort` when a node starts with others. The node goes on serving, `status` warns, and `node list` shows the new values (`unconfirmed` in the JSON).
If they are a mistake, correct the file and restart the node. Otherwise:

```sh
restripe node confirm n29    # or --host, --rack, --cohort, which select by the recorded values
```

The command says if a policy no longer fits the failure domain.
A new disk inherits its name's rack and cohort in the same way. Confirm it soon, or remove the old node first, because repair may use it meanwhile.
A node with a new name joins with the values in its file.
Nodes that exchange their names, as disks that exchange their mount points do, each keep their own shards, drain and maintenance. One that starts late is listed as down under the name that the other has given up.

Each node stores its confirmed rack and cohort, so a restore keeps them.

### Replace a disk

Stop the node, mount the new disk, and run as the server's user:

```sh
restripe format --config /etc/restripe/host07-1.yaml
```

Then start the node. Its shards and replicas are rebuilt at once. `format` refuses a disk that is not empty, and deletes nothing. A node with a new name needs no `format`, and neither does an emptied `metadata/`.

If the whole directory is new, so is the node, which replaces its namesake. If `shards/` or `journal/` is on a separate disk and only some disks are new, the node keeps its ID.
The former disk can still return: stop the node, mount that disk, and start it.

### Put the journals on flash

A hard disk spends about an eighth of its time on the journal of small writes at the peak rate. On an SSD, which all disks of a host may share, that shortens PUTs and reads.
Give `deploy` the option `--journal-disk /mnt/ssd`, or set `journal_directory` to a directory of its own for each node. The server's user must be able to create it.
Do not mount a device on `journal/` instead: only with the key does the disk check cover that device.

| Event | What to do |
|---|---|
| The node has run before | Stop it, move the files of its journal directory to the new one, and start it. It refuses to start otherwise |
| The SSD is not mounted | The nodes exit until it is |
| The SSD fails | Its nodes count as down, like a failed host. Stop them, mount a new one, run `format` for each, and start them. They keep their shards, and only shards that lack blocks are rebuilt |
| A node has been removed, and a new one takes its name | Empty its journal directory first |

### A node refuses its disk

`shards/` and `journal/` each have a superblock that names their node. A node exits unless both are its own, and the cluster refuses an empty directory under a listed name.
So a node that starts before its disks are mounted stores no data, and systemd restarts it until they are. A running node whose `shards/` loses its superblock counts as a failed disk.

| Error | What to do |
|---|---|
| The superblock is missing in an empty directory, or the cluster lists the node with another disk | Mount the disk. Run `format` only if it has been replaced: on a bare mount point, that lets the node write beneath it |
| The superblock is missing beside other files | Mount the right disk. If only the superblock was deleted, create the empty file that the error names |
| The superblock is that of another node, or the node holds shards from before the latest `init` | Mount the right disk, or restore that cluster. Otherwise empty the directory and run `format` |
| The node has shard files but not the storage role | Start it with the role, and run `node drain --wait` and `gc --wait`. Then drop the role, and run `node drain --cancel` |
| A disk hangs | Unmount it. To keep the node's other roles, drop the storage role and run `format` |

When you move `shards/` to another disk, leave no copy beneath the mount point. It would pass for an old disk of the node.

### Metadata servers

Run at least 12 metadata servers, of which 12 can be chosen with at most 3 in a rack. A tablet has a voter on each server, up to 12, or 16 with 4 parity slots.
`init` and `status` say how many absent servers a cold start tolerates.

| Voters | 12 | 11 | 10 | 9 | 8 | 7 |
|---|---|---|---|---|---|---|
| A running cluster serves without any | 5 | 5 | 4 | 4 | 3 | 3 |
| A cold start goes ahead without any | 3 | 2 | 2 | 1 | 1 | 0 |
| Old disks that lose no write, however long other servers are silent | 3 | 3 | 3 | 3 | 3 | 3 |

- A lost voter is replaced by a spare server. Without one it stays a voter, and the cluster is degraded until it returns, you add a server, or you run `node remove`.
- A drain, a removal or a full disk can shrink a tablet, but not below 7 voters.
- Beyond 8 voters, tablets grow only onto servers that would not be low on space with 3 times the size of their replicas, or with twice their share of all tablets. Otherwise `status` warns.
- With very unequal racks, a tablet has the most voters that survive the loss of a rack. In 3 racks it has 12 and serves without one rack, but a cold start needs 9.

#### Start without some metadata servers

A server cannot tell whether its disk is an old copy, so a starting tablet waits for the servers that may hold its latest writes, without a timeout.
A server with a new disk is a new node, so its former self counts as absent.
The root also waits for most of its witnesses, so start the storage nodes too.
Meanwhile `status` fails and S3 requests get 503, both with the addresses to declare. Start the nodes, or declare them lost:

```sh
restripe node declare-lost host07:7100 host12:7100 host15:7100 --risk-losing-writes
```

**Acknowledged writes can then be lost if the declared servers and those with old or empty disks are a quorum,** such as 7 of 12.
If you have restored a server's directory from a copy or a snapshot, bring back an absent server instead.

The command needs the administrator's credentials and no leader. It calls every metadata server that it can find, and returns once every tablet has a leader.
The declaration holds until the running recoveries end or the named server answers. Any declaration ends the wait for the witnesses. It removes no node.

#### A replica has diverged

`status` reports this problem if a replica has committed entries that conflict with its leader's. That takes more faults than the limit, or
`--risk-losing-writes` with an old disk. The replica has stopped, and may hold the only copy of acknowledged writes. For each such node, one at a time:

1. Stop it, and move `metadata/` from its directory to a safe location. Keep everything else.
2. Start it, and run `restripe wait healthy`. Its replicas are copied from their leaders. The lost writes do not return, so clients must repeat them.

### Retire nodes

```sh
restripe node drain --host host07 --dry-run    # bytes, duration, or why it would be refused
restripe node drain --host host07 --wait
restripe node remove --host host07
```

A draining node gets no new data and hands over its leaderships. Its shards are copied, not decoded, and each stays in place until its copy is
durable and audited. Shards of other nodes move with them if the rack or host tolerance requires it. Its tablet replicas move to other metadata servers; without a spare one, tablets shrink to 7 voters, and no further. `drain --cancel` returns the node to service, and moves nothing back. A cohort that returns as a whole keeps its profile. If that has lost its rack or host tolerance during the drain, new volumes can get a narrower one, which the command prints.

Shards stay in their cohort. In a cluster with several cohorts, a drain is refused unless its cohort keeps room for them and 15 nodes, counting at most 3 per rack,
even at 6+3. Add nodes first, or retire the cohort.

The drain is also refused, with the reason, if the other nodes lack the space, the node count or the racks that the data has now, or what a write
needs. It is refused, and so is a removal, if no other gateway is up. If a drain becomes blocked later, `--wait` fails and `node list` names the blocked volumes. A repair that has no other choice still uses a draining node.

While a repair has left a volume without its rack tolerance, a drain keeps the shards that would restore it if the lost nodes returned. If no other node can take them, it waits and names a node that is down,
until that node returns, replacements are added, or the volume is converted to a narrower profile.

Drains and rebalances run under `--repair-cap`, and stand still while their tablet has a volume to repair.

`remove` takes only drained nodes. Their servers exit with 3, and refuse to start until their directory is emptied and their revoked certificate is reissued, which makes them new nodes.
Delete the hosts from the list and deploy again.

For a node that is down and will never return, `restripe node remove --dead NAME` starts the rebuild at once. It is refused while some volume cannot be
decoded without that node and those that answer no probe. It is also refused if new data would lose its tolerance of a rack or host: add the replacement first, or convert to a narrower profile.
If the node is not yet lost and its cohort would become too small, it needs `--allow-other-cohorts`, because the rebuild makes its volumes shared.

### Retire a cohort

```sh
restripe node drain --cohort old --allow-other-cohorts --wait    # or a few hosts at a time
restripe node remove --cohort old
```

With this flag, each volume on the draining nodes that its cohort can no longer hold moves whole to another cohort, and takes that cohort's profile.
Draining one of 15 nodes thus moves all of the cohort's data, and is refused if the other cohorts lack the space. It does not move back.
If no other cohort can hold a whole volume, only the draining shards move, and the volume becomes shared. The flag covers all drains of its cohort, until `--cancel`.

### Stop nodes for a while

```sh
restripe node maintenance start --host host07 --duration 2h    # returns when the host may be stopped
restripe node maintenance end --host host07 --wait             # --wait: once its nodes are up again
```

A node in maintenance gets no new writes, leads no tablet, and reports to load balancers that it is not ready. While it is down its shards are not
rebuilt, until the maintenance expires (after 1 hour by default; repeat `start` to extend it). The exception is a volume that needs a repair anyway and
would not survive another loss. Volumes on the node keep their old parity, and their splits wait.

`start` exits with 1 and the reasons unless all of the following would hold after the stop. `--wait` waits until they do, and `--force` starts anyway.

- Every volume and tablet on the nodes stays available. One that also lacks some other node must survive a further loss.
- A gateway remains, and so do the storage nodes, the racks and the free space that a write needs. Racks and space do not count if writes would be refused without the stop too, as in a full cluster.

Nodes that are down, silent, unaudited or in maintenance count as stopped, and so does a replica until its node reports that it has recovered. Of two concurrent `start` commands, one sees the other's nodes.
`restripe node safe-to-stop` runs the same check and changes nothing, so its answer does not bind another operator. While a tablet changes its members, the check covers both the old and the new voters. The remaining quorum must not need a server that is low on space.

### Restart every node

```sh
for host in $(awk '/^[^#]/ {print $1}' hosts.txt); do
    restripe node maintenance start --host "$host" --wait &&
    restart_servers "$host" &&    # your command; it returns once the old processes have exited
    restripe node maintenance end --host "$host" --wait &&
    restripe wait healthy || break
done
```

No client request fails if clients reach the gateways through a load balancer that polls `GET /-/ready` on the S3 port, at least every 2 seconds.
That path needs no signature. It answers 200, or 503 while the gateway is starting, in maintenance, stopping or cut off. It is cut off
if half of the metadata servers, or of the storage nodes, that it knows as up do not answer it.
`maintenance end --wait` gives the load balancer 6 seconds to take a gateway back.
In HAProxy, use `option httpchk GET /-/ready`, and `check inter 2s` on each `server` line. Give `restripe bench` the load balancer as its only endpoint.

On SIGTERM, a gateway that has been polled within the last minute answers 503 there for 8 seconds and serves as usual. Every gateway then
closes its port and gives the requests in flight up to 60 seconds. Last, the node hands over its leaderships. A second signal ends it at once.

### Find an object's chunks, and damaged objects

```sh
restripe object locate BUCKET KEY [--version ID]    # each row's volume, and each chunk's shard file, node, rack and health
restripe object damaged [--unreadable]              # 1,000 versions per page; --limit and --cursor
```

| Condition | Meaning |
|---|---|
| `healthy` | At full redundancy |
| `degraded` | Readable, and survives fewer losses than its profile has parities |
| `unverified` | Needs shards that await an audit, are behind a broken link, or have damage in some block. A read may succeed |
| `unreadable` | Too many of its nodes are down |

`--unreadable` lists the last two. Both commands count a node that does not answer as down. They report what the metadata knows, and `object damaged` reads only objects with an undecodable block, so run `restripe scrub --wait` first to find corruption.
`damaged` scans the buckets in order of name and key, and nothing while no volume is damaged. Its pages list each version once, also while keys move between tablets. An unfinished multipart upload is listed with `upload:ID` as its version. Abort it, or send its lost parts again: once they cannot recover, ListParts omits them, and a completion with one gets `InvalidPart`.

## Metadata backup

Shard files do not hold the names of their objects. Metadata survives the loss of any 3 servers; if more members of a tablet lose their disks, only a backup brings it back.

### Back up

```sh
restripe metadata backup /backups/restripe-$(date +%F-%H%M)
restripe metadata verify /backups/restripe-2027-01-07-0300    # after a copy; needs no cluster
```

The cluster keeps serving. A backup has every change that was acknowledged before the command started, as one snapshot per tablet.
Meanwhile no key moves between tablets, and the space of deleted objects whose keys have moved is not freed, so `gc --wait` waits for the backup. Both resume a minute after a backup is killed or paused,
and a paused backup then fails. Every tablet must be able to commit.
Only its owner can read it. Store it outside the cluster, and keep the directory that `restripe deploy` wrote too.
A backup is useless without the master key, which it does not contain, so `backup`, `verify` and `restore` check that you have it. In a cluster without one, a backup holds the S3 secrets unencrypted.

### Restore

1. Stop all metadata servers and gateways. Leave the storage nodes running.
2. On every metadata server, move `metadata/` out of the node's directory, or give it a new disk and run `format`. Keep `identity.json` and `shards/`.
3. Start them. Every seed in the administrator's configuration must run; the seeds get the tablets. Do not run `init`.
4. Restore the newest backup:

```sh
restripe metadata restore /backups/restripe-2027-01-07-0300
restripe wait healthy
restripe object damaged --unreadable    # delete these objects, or upload them again
```

Nothing changes if the backup is damaged or belongs to another cluster, if a server still has replicas, if two running nodes have the same name, or if more than `--max-missing-nodes` (3)
storage nodes do not answer or have a failed disk. A majority of the backup's always has to answer. The command first waits 8 s, in which the nodes
that joined after the backup announce themselves to the seeds in their own files. The cluster serves nothing until the restore is complete. It waits up to 10 minutes for a node that stops answering or restarts. After a longer outage or an interruption, repeat from step 1; `init` is then refused. An earlier command that is still running cannot change the new restore.
Any other command that has reached the cluster before the restore fails when it reaches the restored one. Only `dashboard` follows a restore.

| Change after the backup | After the restore |
|---|---|
| A new object or version | It is absent, and its bytes are quarantined. An overwritten key has its earlier version again |
| A deletion or overwrite whose garbage was collected | The version is listed again. Reads of it fail, `object damaged` shows it as unreadable, and `status` reports an outage until it is deleted |
| A conversion, repair, drain or rebalance | The newer shards serve reads and repair until the layout of the backup is rebuilt and scrubbed. The tolerance that a split gave is kept. **Repeat the conversion** |
| A changed failure domain, a moved node, a confirmed rack or cohort | It is kept |
| A part that was replaced, or whose upload was aborted | ListParts omits it, and a completion that names it gets `InvalidPart` |
| Packing or compaction | The restore finds the moved bytes, and the object reads as before |
| A key or its revocation, a grant, a retention period, a legal hold, a bucket or cluster setting | It is lost. **Revoke keys and lock versions again** |

### Nodes that miss a restore

A gateway or metadata server that missed steps 1 and 2 exits when it reaches the restored cluster, and says what to do.
A gateway refuses requests while it reaches fewer than 4 storage nodes, or under half of them while a volume is undecodable.

Nodes that are only cut off could still acknowledge writes. So the restore is refused if a quorum of a former tablet does not answer, and neither does some gateway, or 4 storage nodes.
A server with a new disk at the same address counts as answering. Start the nodes that the error names. If they are destroyed, or will stay off, pass `--risk-losing-writes`.

### Undone splits

A restore returns each volume and policy to the profile of the backup, and adopts the newest failure domain that a node stores.
If that profile is too wide for the domain, the volumes are split again. A node that stays absent for the repair delay no longer counts, because it may have been removed after the backup.

### Moved objects

A backup names the rows that objects had when it was taken. Packing and compaction free those rows, so the restore looks for a copy of every extent whose row has lost chunks,
or cannot be decoded from the nodes that answer.

1. It reads the index of each row of a packed volume that the backup does not list. An index names the extents in its row.
   If the old row of such an extent is still allocated, the nodes verify it: it may be corrupt, or a copy of the files may have filled their holes.
2. It reads a row that has such an extent whole, decoding around missing nodes. A copy must match the index, and the digest in the backup. Backups of the first release have no digests.
3. It points the extent at the copy that survives the most node losses, if that is more than the old row does.

This works after any number of moves, and ignores what an interrupted move or punch has left. An index that was decoded without its first chunk, from a row with unused slots, could be made of an object's content. It therefore hides no other row, and its copies are the last choice.
The command reads about the bytes that were moved since the backup. It keeps a few hundred bytes for each affected extent in a temporary directory, which `TMPDIR` selects.

A packed volume that was created after the backup gets a new record from its shard files, and is then audited and scrubbed.
Its slots without a file are repaired at once. Until then, `status` lists one replaced node for them, whose name is a random ID.

### Release the quarantine

After a restore, no shard file that existed before it is deleted, punched or overwritten. Lifecycle rules, packing and compaction are suspended, also in `gc`, except for rows with an undecodable block.
You can therefore still restore a newer backup, or the same one again. Meanwhile deletes and conversions free no space in those files,
so `gc --wait` exits with 1 after its other work. A drain does not copy the quarantined bytes. `status` shows how many bytes the backup did not list.

```sh
restripe metadata release-quarantine --delete-newer-data
```

This starts a garbage collection, which deletes those bytes for good. Newer objects that share a packed row with restored ones count as deleted,
and leave the disks when that row is rewritten; `restripe gc --wait` does that at once.

The release is refused while `object damaged --unreadable` lists an object and the restore may have missed shard files: a storage node that it did not reach
is down or holds such files, a file could not be read, or a volume has too few files to be decoded. Do one of these:

- Start those nodes or correct those files, take a new backup, and restore that. Each restore looks again for the rows that earlier ones did not find.
- Delete those objects.
- Add `--abandon-unreadable`, which gives them up for good.

Unless an object is already unreadable, the release first waits for a complete scrub, and requests one unless you have since the restore.
That scrub waits for each node that is down until it returns or its shards are repaired. If they cannot be repaired, the release needs `--abandon-unreadable`, which skips the scrub.

A volume of which no node lists any file counts as deleted after the backup. A node whose disk is not mounted counts as one that the restore did not reach.

Without evidence of missed files the release then succeeds. If objects were unreadable and not abandoned, the quarantine resumes when a storage node returns that the cluster
did not list with that role at the release, and `status` warns. Restore again, or release again.

### Lost moves

If metadata regresses across packing, compaction, or a drain or repair of a data shard, `status` reports that it "has lost committed moves". The cluster serves, but the moved objects may be unreadable, which is an outage.
All shard files are quarantined, so deleted bytes stay in them, and lifecycle rules, packing and compaction are suspended.
Take a new backup and restore it, which finds those objects. `release-quarantine --delete-newer-data --abandon-unreadable` gives them up instead.

If the root has also lost a change of its members, the storage nodes refuse its repairs and deletions, and `status` reports that it "lacks a change of its members".
If its witnesses know of the change, it may wait for the current members instead. To start it for a backup, stop all nodes, delete the metadata servers' files `root-record`, start only those servers, and declare a storage node lost.
Start the metadata servers with their current disks if those exist. Otherwise take a new backup and restore it. Nodes that have followed a second root cause the same report, and need no restore.

An object tablet that has lost a change of its members refuses all requests with 503, and `status` reports an outage. The remedies are the same.

### Limits

| Case | What happens |
|---|---|
| A storage node that joined after the backup is down during the restore | Its files are quarantined, but not used. Objects that need them are unreadable until you restore again |
| A node that was removed before the backup is running | The restore ignores it and leaves its files untouched. If it is a seed or still has replicas, the command fails and changes nothing |
| A shard file has a device or permission error during the restore | The command names its node, and counts the file as one on a missing node |
| More storage nodes of a packed volume are missing than its profile tolerates | Objects that have moved there since the backup are unreadable until you restore again with those nodes |
| A bucket is emptied and deleted while the backup runs | The restored cluster lacks the bucket, and frees the space of its objects after the release |
| `init` on seeds that all have new disks | It is refused once a storage node has announced itself, up to 8 s after their start. Before that it creates a new cluster, which refuses those nodes and leaves their shards untouched. Wipe the seeds again, and restore |
| The tablet count rises while the backup runs | The backup fails. Repeat it |
| Identifiers | A cluster can be restored 255 times, and a tablet can create 16 million volumes between two restores |

### Format 1

| File | Content |
|---|---|
| `tablet-N.v1` | The records of tablet N in key order. Key and value are each a varint length and that many bytes; an empty key ends the file |
| `manifest.json` | `format_version`, `cluster_id`, `started_at`, and the size and SHA-256 checksum of each file. It is written last |

`backup`, `verify` and `restore` also compare the snapshots: each key must have one owner, and each foreign content that an owner has committed must be whole in its home.
`backup` exports a home again if it is not.

The records have a format number of their own. A backup with records of format 1 or 2 is restored, and then raised to format 3.

Each restore begins a **restore epoch**, the high byte of new volume and shard numbers, so that none is issued twice. Nodes keep the last epoch that they have seen in the
file `restore-epoch`, and that of their replicas in `metadata/restore-epoch`. The journal has the reasoning and the measured times,
also for moved objects.

## Pause, resume and cancel

Each command applies to all cohorts, or to those of `--cohort`, which may be repeated.

| Command | Effect |
|---|---|
| `convert pause` | Holds every conversion of a volume with a shard in those cohorts, also one that belongs to no wave or becomes due later. Repairs and drains go on, and move the old parity too. Packing keeps the profile of what it moves. A rebalance skips the volumes whose old parity the pause holds. `status` warns until the pause ends |
| `convert resume` | Ends the pause. So does a `convert --to`, for the cohorts that it selects. `advise --apply` skips paused cohorts, and exits with 1 |
| `convert cancel` | Takes the cohorts out of the wave and ends their pause. Volumes keep the profile that they have. Later writes, and volumes that later move into the cohorts, get the earlier profile or a more durable one, never the weaker target of a wave that was replaced before it finished. All volumes still keep the failure domain |

`convert --cohort NAME --wait` depends on other cohorts only for the volumes that they share. The wave stays active until all have finished, and its report has
`paused_cohorts` and `finished_cohorts`. `cancel` keeps the new profile of a finished cohort, unless the same `convert` selected an unfinished one that is not paused.

## Shared volumes

A volume with slots in several cohorts is shared, and takes the most durable of their policies: one slot in a 6+3 cohort splits a 12+3 volume.
That conversion runs under the cap, but belongs to no wave, so `convert status` omits it. `convert pause` holds it. Repairs and writes create shared volumes when a cohort
has too few nodes or racks, or too few that are not slow, so give each cohort spare nodes.

A conversion that widens stripes or drops parity moves no slot to a cohort whose policy would override its target. If the remaining cohorts have too few nodes,
racks or hosts, it is blocked with that reason: add them to the cohort, or convert the other cohort too.

| In `restripe status` | JSON key | Meaning |
|---|---|---|
| shared by cohorts | `logical_bytes_shared` | All shared volumes. `cohort list` divides them among the cohorts |
| A warning | `logical_bytes_overridden` | Those that another cohort's policy takes out of the profile of the cohort with most of their slots |
| off policy | `logical_bytes_off_policy` | Volumes that have yet to be converted, within a wave or not |

To undo the sharing, bring the cohort back to 15 nodes and run `restripe node rebalance`.

## How the advice is made

| Step | Rule |
|---|---|
| Failure rate | Failures per disk-year with an exact 95% Poisson interval, over the last 90 days, or 180 or 365 if needed for 20 failures |
| Source | The imported data if it has more disk-days, unless it is insufficient and the cluster's is not, or the cluster's rate is significantly higher over 30 days. Models that end on different days are also aligned to the earliest of those, and the higher rate counts |
| Projection | A significant rising trend is extended by 30 days, plus twice the duration of the wave that would then be needed |
| Repair time | `--repair-delay` plus the rebuild of one node, at the speed of the last 16 repairs, or else estimated from `--repair-cap` |
| Loss of a rack | The cohort's largest rack is lost for good. The other nodes have room for the repair, and each reads at the rate above, at most 50 MB/s, for the most endangered volumes first. It is not weighed for a cohort that does not survive it now |
| Allowed profiles | Those for which the cohort has the nodes, racks and free space, and the cluster a spare node that is neither draining nor full. The dry run of the recommended one must fit |
| To a stronger profile | Once the projected rate exceeds 75% of the rate that the current profile tolerates. Under 30,000 disk-days, the lower bound must |
| To a cheaper profile | Only if it has less space and a lower cost, and the projected upper bound is under 50% of that profile's limit, with 30,000 disk-days over 30 days that end within the last 180. Not within a year of a change to a costlier one unless it is also more durable, nor during a repair, with shared volumes, or while the cluster's rate is significantly above the imported one that is used |

| Flag of `restripe settings` | Default | Meaning |
|---|---|---|
| `--target-nines` | 12 | A volume may lose data with a probability of 10⁻¹² per year |
| `--min-repair-time` | 1h30m | The model assumes no faster repair. At 1h30m, 12+3 tolerates an annual failure rate of 7.8%, and 6+3 of 11.9% |
| `--max-rack-loss-risk` | 1% | After the loss of a rack, the cohort may lose some data with this probability. 100% turns the rule off |
| `--min-parity` | that of `--profile` | The fewest parities to recommend |
| `--apply-advice` | false | Starts recommended waves, except while one is progressing or paused, or for a cohort that is paused, or whose wave is blocked or was cancelled. The new wave keeps the targets of a blocked one, and `convert cancel` ends both. It is off because a split needs bandwidth and space that you should plan |

The model omits bad batches and latent sector errors, so its figures compare profiles and promise nothing. For 12 PB on 798 disks that fail at 2% a year, it gives:

| Cohort | After the loss of a rack | Risk |
|---|---|---|
| 12+3 in 7 racks | No parity for 14 h | 3.2% |
| 6+3 in 7 racks | 1 parity for 48 h | 0.27% |
| 12+4 in 7 racks | 1 parity for 28 h | 0.11% |
| 12+3 in 35 racks, with five times the disks and data | 2 parities for 37 h | 0.002% |

`restripe status` shows, from the actual placement, how many further losses the data survives after that of a rack (`after_rack_loss` in the JSON).


## Local clusters

Without `--detach`, `dev up` stays in the foreground and stops the nodes on Ctrl-C. A killed node stays down until `start-node` or `dev up`.
`start-node` accepts an old, empty or missing node directory, formats an empty one, needs no quorum, and returns when the node listens on its ports.

| Flag | Default | Meaning | Can change |
|---|---|---|---|
| `--nodes`, `--racks` | 18, 6 | Node i is in rack i mod racks. The first 18 nodes have the metadata role | no |
| `--cohorts` | 1 | Each cohort is a range of consecutive nodes | no |
| `--gateways` | 3 | The first nodes serve S3 | no |
| `--s3-domain` | localhost | The gateways also serve `BUCKET.DOMAIN` | at a node's next start |
| `--base-port` | 9000 | One loopback port per gateway, then one per node | no |
| `--tls` | off | The gateways serve HTTPS | no |
| `--link-bandwidth` | 10Gbit | Each node's link, to which the caps refer | at a node's next start |
| `--node-capacity` | the file system | Limit on each node's shard files | at a node's next start |

`dev up` also takes the cluster settings. On an existing directory it resumes with the stored options and the cluster's current settings, applies the flags that
you pass, refuses those that cannot change, and starts only the nodes that are not running.

| Path in the directory | Content |
|---|---|
| `cluster.json` | S3 endpoints and keys, `ca_file` with `--tls`, `admin_config`, and each node's name, rack, cohort, roles, `pid`, `directory` and `shard_directory`. `pid` is the node's latest process, which may have exited |
| `admin.yaml` | The file for `--config` |
| `n00/`, `n00/shards/` | All state of a node; its shard files |
| `config/`, `credentials/`, `logs/` | One file per node, and an access log per gateway |
| `tls/` | The gateways' certificate and its authority |

## Deployment directories

A comment begins with `#` at the start of a line or after a space. Values are literal: quotes, `~`, variables and patterns are refused, as are a disk that is listed twice, a malformed IPv4 address, and two racks or cohorts that differ only in letter case.

It also keeps your edits of the files in `deployment/hosts`, such as `capacity`, until the list or a flag changes the same key. It names each edit that it keeps or replaces, and drops comments.
Only the list sets `name`, `host`, `address`, `directory`, `credentials_file` and `seeds`. `deployment/generated.json` records what was not edited; in a directory of an earlier release, the first run keeps only keys that it would not set.

## Failure data

The cluster counts its own disk-days and failures, and keeps 2 years of them. A failure is a node that is lost with a failed disk, that returns with an
empty directory, that is removed while down, or that has not answered for 7 days. A node that returns with its data, or that was drained first, is none. Neither is the empty directory that stood in for it.

A directory or `.zip` archive contributes every file with those columns, also `.gz` files, and the command names the others.
Other columns and models are ignored, with a warning if a model resembles a selected one. Nothing is stored if any row is invalid. Dates such as `01/02/2026` need `--date-order dmy` or `mdy`.
A repeated day replaces the earlier import of that day and model, so pass all files of one day together. `--replace` first deletes the cohort's earlier imports.

## Dry runs, windows and the history of waves

The advice and the dry runs of waves and drains estimate durations alike, from the caps and the disks. A disk's rate is measured in its latest conversion, repair or drain, beside the clients of that time.
Until one disk of a cohort has that, a hard disk is taken to read 115 MB/s and write 46, and another disk to be no limit. Overloaded nodes, and caps under 1 MB/s, make the work take longer.
`min_duration_seconds` in the JSON is the least time in which the caps allow the transfers, given where the shards are.
A wave that transfers almost nothing, such as a merge, gets no estimate, and its `duration_seconds` is only a lower bound.

A dry run that does not fit has `space_shortfalls` in its JSON. It assumes that no shard moves and nothing more is written. Each `convert --verify` starts a new wave, in which no earlier scrub counts.

`restripe convert history [--json]` lists the reports of the last 1,000 waves, the latest first. A wave is `superseded` if the next one took over its remaining volumes.

Outside the window no conversion begins, and builds stop after their batch and keep their progress. The wave's state is `waiting`, with `resumes_at`, and `convert --wait` keeps waiting.
A dry run, the advice and the dashboard's time left include the closed hours.

- The window follows the zone's wall clock, so daylight saving time can make one night an hour shorter or longer.

## The dashboard and status

| Flag | Default | Meaning |
|---|---|---|
| `--listen` | 127.0.0.1:7090 | An address that is not loopback needs `--certificate`. Otherwise use `ssh -L 7090:127.0.0.1:7090` |
| `--certificate`, `--key` | plain HTTP | PEM files for HTTPS, which are reloaded when they change |
| `--token-file` | a new token at each start | Holds the token that all data needs. It is created if missing. To revoke the token, delete the file and restart |
| `--interval` | 5s | Time between polls. The charts hold the last 360, in memory |

- Bandwidth, time left and read p99 cover the last minute. The cap is the sum over the wave's storage nodes that are up.
- A wave's percentage is the larger of its converted share and its share of the minimum network bytes.
  The time left also follows the count of volumes, which covers the last commits, and includes the closed hours of the conversion window.
- Racks that are down head the problems. The 12 waves before the latest are listed below the cohorts.
- Read p99 is the time to the first body byte of GetObject, interpolated in the sum of the gateways' histograms.
- While an object tablet does not answer, the totals have its last known figures and the cohorts are not shown.
- If the root tablet or the dashboard's process does not answer, the page turns grey and gives the reason and the age of its data.

A disk can refuse new files or writes although bytes are free: for lack of inodes, over a quota, or in an immutable directory. `status` warns with the node and the error,
which `--json` has in the node's `disk_refusals`. The state ends within seconds of its cause.

| Disk | While it refuses writes | Once it is read-only |
|---|---|---|
| Shards | It counts as full, also below 128 free inodes. It serves reads, and gets no new volumes | The node is down with a failed disk |
| Journal | Small writes sync their shard files, which is slower | The same |
| Metadata | It counts as full, also below 64 free inodes | The node exits |

## Usage and limits

A customer's totals also cover its `deleted_buckets`, and the requests that name no bucket or are refused. In CSV, the column `scope` says whether a row
is a `customer`, a `bucket` or a `deleted-bucket`.

| Figure | Accuracy |
|---|---|
| Stored bytes and counts | Exact, through crashes, range transfers and restores. `usage` waits for every tablet, and fails at `--timeout` with the names of those that are missing. `--partial` prints what is known, with a `gap`. The tablets are not read at one instant, so a request that runs meanwhile may be counted in part |
| After an upgrade or a restore | Each tablet first counts its objects in the background, with at most half a core per server. Quotas and byte-hours follow once all have finished |
| Byte-hours | No interval is lost or charged twice. A new leader of the root charges the time since its predecessor's last write at the current size: up to a minute, or 50 minutes with 100,000 buckets. So does a restore for the time since its backup |
| Requests and traffic | Never counted twice. A gateway reports up to 1,000 buckets every 5 seconds, and its crash loses what it has not reported. A restore loses the activity since its backup |

| Limit | Covers | Above it |
|---|---|---|
| `--request-rate` | Authorized requests per second | A request waits for up to 5 seconds, and then gets 503 `SlowDown` |
| `--bandwidth` | Object bytes of uploads and downloads together, without listings and server-side copies | Transfers slow down |

Both hold for the whole cluster. Each gateway starts with an equal share, and the shares follow the demand within about a second.

## Keys and HTTPS

An imported secret needs at least 8 characters. A gateway with a certificate serves only HTTPS, with TLS 1.2 or 1.3.
Only their owner can read credentials, `cluster.json`, logs and the data in a node's directory. If the output of `init` or
`key create` is redirected to a file, the command restricts that file too.

## Audit events

`audit --json` prints `events` and `deleted_count`.

| Field | Meaning |
|---|---|
| `sequence` | Counts the events from 1, without gaps |
| `time` | Cluster time, in UTC |
| `caller`, `caller_serial`, `caller_address` | Name and serial number of the caller's certificate, and the address of its connection |
| `method` | The call, such as `access.CreateKey`, `coordinator.SetIntents` for a change of nodes, or `tablet.export` for `metadata backup` |
| `arguments` | The request. Secrets and binary values are `[redacted]`. A change of settings or nodes lists only what differs, as `expected` and `next`. Above 8 KiB, `truncated` holds the beginning |

An operator's configuration names the master key of the directory, which `metadata backup` and `restore` check. Adjust `master_key_file` if you move the files.

## Master keys

The first activation encrypts the existing S3 secrets. About 3 minutes after an activation, or after its next start, each member of the root tablet rewrites the files that held
plaintext secrets or keys under the earlier master key, and logs `erased the overwritten records`. Earlier backups, former members and the free blocks of disks may still have them, so replace the keys that matter.

| Command | Check |
|---|---|
| `deploy` | It creates a master key only for a new cluster, and fails if `master.key` lacks a key that a host's directory has |
| `metadata backup` | It writes the backup, and then fails unless the administrator's file opens it |
| `metadata verify` | It fails unless `--master-key-file`, or else the file of the configuration, opens the backup. With neither it says so. Use it to test your copy |
| `metadata restore` | It changes nothing unless the administrator's file opens the backup |
| `encryption add-master-key`, `activate` | They refuse a file that lacks the cluster's master key |

## Import

The command stops after 100 failures in a row, and `--json` lists the first 100 failed keys.

- **It can be interrupted and repeated.** It keeps no state, and compares the listings of both buckets. An interrupted version starts again, and its unfinished upload expires.
- **Bytes are checked against the source's ETag before they are committed.** If the ETag is no MD5 digest, or the source does not tell the sizes of the parts, the copy is read back and compared instead. A copy that fails that comparison stays, and must be deleted.
- **It never deletes a version or hides a newer one.** A version that would have to go below one that the target already has fails its key. Versions that only the target has are counted, and stay.
- The target is created if it is missing, and gets the source's versioning, Object Lock and default retention if it lacks them. That default does not apply to imported versions.

## Upgrades

| `state` in `--json` | Meaning | `upgrade finalize` |
|---|---|---|
| `finalized` | No node supports a later level than `active_level`. Releases of the same level can be mixed freely | Changes nothing |
| `mixed` | Only some nodes do | Fails, and names a node that does not |
| `ready` | All nodes support `available_level` | Activates that level |
| `finalizing` | The nodes are storing `required_level` | Waits until that level is active |

A node that is down counts with the release that it last ran, and a lost one does not count. A finalization continues if its command is interrupted, and survives the restore of an older backup.
It waits for each node that is up to store the level, and names one that does not.

A node that reaches no seed within 5 seconds, and whose directory is empty or has missed the finalization, starts with the formats that it knows. The other nodes refuse its connections, and it exits once a seed answers.
`status` shows a running node of a release without levels as `down: incompatible release`.

## `restripe bench`

The keys and the region come from `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` and `AWS_REGION`, and a private authority from `AWS_CA_BUNDLE`.
The content is an AES-CTR key stream, so it cannot be compressed or deduplicated. Objects above 24 MiB are uploaded in parts
of 12 MiB, with one more in flight per 128 MiB of the object, up to 8. The three commands continue after a failed object, and then exit with 1.

`run` exits with 1 after a wrong answer, if no request succeeded, or if the read-back or clean-up fails. Misses alone do not fail it.

`check` runs `--concurrency` workers (4) per endpoint for `--duration` (1m), or until SIGINT or SIGTERM. `--interval` sets the time between each worker's requests.

| Share | Requests |
|---|---|
| 70% | Puts, deletes, and whole and ranged gets of `--keys` (64) Zipf-distributed keys under `hot/`. Sizes reach 28 MiB, or `--max-size` |
| 10% | Puts of new keys under `once/`, of at most 64 KiB |
| 20% | Ranged gets of the data set, if one is given |

Four more workers check versions and conditional writes in the versioned bucket `BUCKET-versions`, unless you pass `--versioned=false`.
At each `--interval`, or else ten times a second, they send overlapping conditional puts, deletes, reads by version ID and version listings for one key.

It continues through an outage of any or all endpoints. It accepts that a write without an answer takes effect at any later time, or never, so it does not test the bound on failed writes. At the end it reads
every hot key, version and acknowledged new key, and checks the history of each hot or versioned key for linearizability. It exits with 1 after a wrong answer,
if a final read is still refused after `--retry-timeout`, or if no put was acknowledged. It also lists the 10 slowest successful requests.
It leaves its keys in the bucket, and does not read the whole data set: run `verify` for that.
