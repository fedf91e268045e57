# F825: `status` and the dashboard named one of three dead nodes, and a tolerance of -4

- **Found by** a model that watched the dashboard in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| The problems named at most one of three dead nodes | Only a whole rack had a problem of its own. A backlog has the reason of one volume | The failed nodes outside those racks precede the other problems |
| "-4 further node losses" | A tablet's tolerance was its distance from a quorum, and the text had no case for unreadable data | It is -1, as for shards, and the text says "none". A last known -1 is put in words too |
| "Data unreadable" above "survives 3" | The shares describe only shards, and include the old figures of the unavailable tablets | While a tablet is unavailable, both displays call the shards' tolerance unknown |

- **Rejected.** `fault_tolerance_known: false` for an unavailable tablet: the outage is certain, and scripts and alerts rely on the -1.
- **Tests.** `TestStatusNamesEveryFailedNodeOutsideTheDownRacks`, `TestStatusDistinguishesUnknownFromOutage`, `TestStatusPrintsNoNegativeFaultTolerance`, `TestDashboardShowsNoToleranceForUnreadableData`.
- **Cost.** In such an outage, only the JSON and the metrics have the shares.
