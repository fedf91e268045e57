# New user's trial of the shortened manual

A model ran this trial at e5cb8f2b, after the manual was cut to half. It used only the release archive and its manual, and read no source until the trial had ended.
The hosts were 18 to 20 loopback addresses in one network namespace, in 6 racks, with about 240 MiB of objects.

## What was tried

| Page | Steps |
|---|---|
| README, install | The archive, the demo, the local cluster and its restart, `deploy`, `init`, HTTPS, `/-/ready` |
| Clients, keys, customers | The five client snippets, grants, restic without the right to prune, usage, a quota, setting limits, suspension, purge |
| Retuning | An import of 36,000 generated rows, advice, dry runs, waves among 6+3, 12+3 and 12+4, a window, pause, resume, cancel |
| Nodes | Two added hosts, a rebalance, a replaced disk, a drain, both kinds of removal, maintenance of three hosts under reads, a new address, a new rack, moved journals, a scrub, a cold start without 7 metadata servers |
| Monitoring | The dashboard's metrics against their reference, the Prometheus files with `promtool`, the access log, a profile |
| Backup | Backup, verification, a restore onto emptied metadata servers, the release of the quarantine |
| Credentials, encryption | Issue, revocation, a new authority, SSE-S3, SSE-KMS, SSE-C, a new master key |
| Import | A versioned bucket from a second restripe cluster, twice, and `--verify` |

No step lost data or gave a wrong answer.

A host list and a server's file were also rewritten in 11 and 26 ways, as editors and people change such files. 24 gave the same result. The other 13 were invalid, and were refused with the cause.
The server's file was read by `format`, which prints few of its values.

## Findings

| Finding | Change |
|---|---|
| `deploy` does not remember its flags. Repeated without `--s3-certificate`, it returned the gateways' files to plain HTTP. Three procedures said only "deploy again" | It now stores them. Refusing only the loss of HTTPS would have left `--link-bandwidth`, and so the caps, to be reset |
| After a metadata host left the list, `deploy` gave its role to another host and changed every `seeds`, without saying so | That section says what to copy and restart |
| `deploy` keeps the directory of a host that has left the list | Documented |
| `metadata backup` does not create the parent directory, so the guide's command failed | The example creates it |
| `usage --csv` has rows for customers and for their buckets, so a column's sum is twice the total | The guide explains `scope` |
| `customer set` accepts a mistyped name | Documented |
| `convert cancel` also ends a pause | Documented |
| The guide sent the reader to `node list` for roles, which it does not show | It names `status` |
| The guide named neither the node ports, the default disk, nor where a journal's files go | Added |
| `node declare-lost` with the root's addresses failed, because another tablet waited for a further server | Documented. The servers were then started instead |
| A rebalance of 20 volumes ended with nodes over 20% from their share | The 5% is qualified |
| The help of `--host` spoke of the address, but the flag matches the host's name | Corrected |
| The S3 reference let any key with `write` name a retention, which needs `set-retention` | Corrected |

A comparison with the former manual found limits and formats that were in neither the manual nor the journal. The most useful returned to the guide, and the others went to the [detailed rules](detailed-rules-operations.md), from "Local clusters" on.
Those were copied, and not tested again.

## Not tried

Separate machines, systemd, a load balancer, a running Prometheus, the dashboard's page, the arm64 archive, an upgrade between releases, a second cohort and its retirement, advice that recommends a wave,
the effect of rate limits, a lost master key, a restore with missing nodes, and an import from another product.
