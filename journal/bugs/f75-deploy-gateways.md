# F75: `deploy` left no gateway, or put all in one rack

- **Found by** a model-run test of operators' procedures.
- **Symptom.** On racks of 6, 3, 3, 3, 3 and 3 hosts, all gateways were in the first. After a cohort had been retired, `deploy` wrote none.
- **Cause.** Gateways preferred hosts without the metadata role, which are the surplus of the largest rack. Only new hosts got roles.
- **Fix.** Each missing role goes to a rack that has the fewest, and there to a new host if there is one, and otherwise to an existing one.
- **Cost.** An existing host that gains a role needs a restart.
- **Test.** `TestGatewaysAreInDistinctRacksAlsoAfterTheirHostsLeave`.

## The rolling restart

With two gateways on consecutive hosts, the documented loop stopped the second before a load balancer had polled the first again.
`maintenance end --wait` now returns 6 s after a gateway's maintenance has ended, which is the cost per gateway host.
`TestMaintenanceOfGatewayEndsAfterLoadBalancerCanHavePolledIt` failed before.
