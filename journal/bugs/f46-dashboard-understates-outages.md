# F46: the dashboard understated outages

- **Found by** a model that watched the dashboard in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| "0 B not rack tolerant" with a rack down, for data that the next rack would take | The figure described only the placement | A second figure counts the shards that are up and intact. `status` and the page show it when it is higher |
| Unreadable data was only "degraded" | Outages covered only writes and gateways | A volume whose running nodes cannot decode it is an outage, and so is an unavailable tablet |
| Stopped nodes in maintenance were "0 down" | Maintenance replaced the node's state | The page counts them as down, their capacity is left out, and `restripe_stopped_nodes` has their number |

- **Rejected.** An outage for every negative fault tolerance: that figure omits unaudited shards, so each cold start would be one. Changing the meaning of `restripe_not_rack_tolerant_bytes`: its alert would fire in each maintenance.
- **Cost.** The summary of a degraded volume computes its tolerance again for each rack that could matter.
- **Tests.** `TestMetricsAgreeWithStatusInOutages`, `TestDashboardAgreesWithStatusInOutages`.
