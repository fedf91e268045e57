# Health beyond redundancy

`status` said "healthy" with every gateway dead and on a full cluster, because it only looked at redundancy.

- Outages are a list of their own, not further problems. `wait healthy` is specified as a wait for redundancy, and scripts call it while
  they restart the only gateway or extend a full cluster.
- "Writes are refused" runs the allocator's placement and the tablets' space check. A threshold on free bytes would disagree with them.
- Readiness uses the gateway's table of peers. A call to the root would take every gateway out of the load balancers during an outage of the
  root alone, which most reads survive. A gateway that is cut off only from the storage nodes notices once requests have failed.
- The store holds its directory open, so removing the directory caused `ENOENT`, which is no device error. Each probe now compares the path with the descriptor.
- The dashboard's snapshot omits the nodes of the status, so the metrics for clock skew and metadata space were always 0. The test of the certificate metric found that.
- The time left switched from network bytes to converted bytes at 99%, and jumped. It is now unknown from there on. No model of a merge's duration exists,
  so a dry run gives none.
