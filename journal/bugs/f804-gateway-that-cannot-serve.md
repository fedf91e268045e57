# F804, F822: a gateway that could not serve counted as serving or ready

- **Found by** model-run tests of the manual's rolling restart and of its load balancer.
- **Symptom.** Without `master.key`, the restart loop stopped every working gateway, and `status` was healthy. The last gateway with a valid certificate was safe to stop (F804).
  An idle gateway that reached no storage node was ready until a client's request had failed (F822).
- **Cause.** The stop checks and the outage asked only whether a gateway was up. The readiness knew only the peers that requests had called.
- **Fix.** `Report.IsServingGateway` decides for `status`, stops, drains and removals. It requires a valid certificate and an opened key.
  A gateway that serves although it has lost its file causes no outage, but does not count as remaining either. That needs no new field, so it also protects the rolling upgrade.
  `/-/ready` fails with an invalid certificate. Each poll probes 8 storage nodes, and all of them once half of those are silent. The rule for "cut off" is unchanged.

| Option | Why not |
|---|---|
| Mark such a gateway down | Its other roles work, and its shards would be rebuilt |
| Not ready while the map excludes the gateway | One broken link each would take all gateways out of the load balancer |
| Decide on the sample alone | It can lie in one rack |

- **Cost.** 8 probes per poll. A drain or removal of a gateway fetches a report. A load balancer that accepts expired certificates now drops such gateways too.
  Below level 5, gateways that all lack the key cause only the warning, and no outage in `status`.
- **Tests.** `TestGatewayThatCannotServeDoesNotRemain`, `TestIdleGatewayProbesEnoughStorageNodesToFindItsIsolation`, and the outage in `TestStatusReportsExpiredCertificate`.
  `checkLostMasterKey` had waited for a healthy cluster while no gateway served, and now waits for exactly that outage. The three scripts pass.

**Without the fix.** `TestGatewayThatCannotServeDoesNotRemain` fails if any gateway that is up counts, `TestStatusReportsExpiredCertificate` without the outage, and `TestIdleGatewayProbesEnoughStorageNodesToFindItsIsolation` without the sample. No test had read `/-/ready` with an expired certificate. `TestStatusReportsExpiredCertificate` now does, and gets 200 without that check. Only the script of F822 cuts a real gateway off from the storage nodes alone.
