# K28: a revoked key works for a minute on a gateway that cannot reach the root

Open. The model that built the [key cache](../access-keys.md) called this the price of serving without the root. A model-run check confirms that.

**Why no fix exists.** Such a gateway cannot tell a failover of the root from its own partition, behind which a key may have been revoked. Whatever time it serves through the first, it also accepts the key in the second.
A shorter limit would worsen [K19](k19-root-without-quorum.md) by the same amount. `key revoke` could wait until that time has passed, but the key would work no shorter.

**What the check found.** The minute counts from the start of the last successful poll, so a slow answer does not extend it. It did not hold across a suspension of the gateway's machine, which is [fixed](k13-exceptions-to-one-wrong-clock.md).

**Tests.** `TestCacheBoundsTheDelayOfRevocation` checks the bound. `TestRevocationReachesAGatewayWithoutTheRoot` is expected to fail.

**What a partition allows.** `key revoke` reported success while the key still worked, so an operator could rely on it too early, for example to restore what the key had damaged.
It now asks every gateway to fetch the keys, and otherwise waits out the minute. A refused connection counted as a confirmation until [F1078](f1078-revocation-trusts-a-refusal.md).
That costs a minute for each revocation while a gateway's host is silent. `TestKeyRevocationWaitsForASilentGateway` shows it.
`key grant`, `customer suspend` and `customer purge` wait in the same way, `key grant` also when it only adds rights. So does each of them after the removal of a gateway ([F1310](f1310-revocation-skips-a-removed-gateway.md)).
`customer set` did not wait at first, so a cut-off gateway kept the former limits after its success. It now waits too, also when it raises a limit, and the same test covers it.
