# F1380: an expired certificate at the end of a chain took all gateways out of the load balancer

- **Found by** a model-run test of the fix of F804.
- **Symptom.** The cross-signature of a root expired. Clients still verified the chain, but `/-/ready` failed on every gateway, `status` reported an outage, and a stop of all gateways counted as safe.
- **Cause.** The check for the warning, which covers the whole chain, also decided whether a gateway serves.
- **Fix.** Only the leaf decides that. An invalid issuer causes the warning, and its gateway does not count as remaining for the stop of one with a valid chain.
- **Rejected.** Requiring the first issuer too: it is the cross-signature if the root has signed the leaf, and a gateway cannot know what its clients trust.
- **Cost.** A gateway with an expired intermediate that clients do need stays ready. The probe's new field needs level 5. Below it, `/-/ready` is right, but `status` and the stop checks still take such a gateway for one that does not serve.
- **Tests.** `TestStatusReportsExpiredCertificate`, whose warning now says "can reject", and `TestGatewayThatCannotServeDoesNotRemain`. `TestProbeReplyTellsAnExpiredIssuerFromAnExpiredLeaf` has the expected failure below level 5.
