# The components of the map, the coordinator and the administrator's client

**Problem.** `cluster.Map` had 90 methods and shared its package with a network client. `admin.Client` had 128 in 38 files.
The coordinator embedded the failure detector, which embedded the service. Every task could reach all state, and registration and sweeps locked the detector's mutex.

| Before | After | Why this cut |
|---|---|---|
| `cluster` | `cluster`, `mapclient`, `reconfig`, `voterplan`, `redundancy` | The map keeps its 48 queries. Decisions are pure functions of it, so they need no state and no type |
| `coordinator` | `mapstore`, `rootlineage`, `liveness`, `membership`, `protection`, `sweep`, `wave`, `advice`, `clusterstate` | One package per set of root tables. Three packages would have left sweeps, advice and reports with the shared state |
| `admin` | `adminconn`, and nine packages by job | Only `dataadmin` has state. Two components call another, and name it in their constructors |

Only `mapstore` writes the map. `liveness` lends its evidence to a transaction through `EditWithEvidence`, which holds the mutex and ends with the check for a regressed root, so no caller can omit either.

`admin.Client` embeds its components. Named fields, such as `client.Nodes.StartDrain`, would show the job at each call, but would have changed hundreds of calls in tests and gained no isolation.

The names of RPC methods still begin with `coordinator.`, because they are part of the wire format and of the audit log.

The tests of host changes fed probe results to a failure detector that their code had ceased to read. They now run without one, and model a failover by an empty cache of the map.
