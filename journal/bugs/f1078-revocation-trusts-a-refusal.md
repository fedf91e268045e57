# F1078: `key revoke` took a firewall's rejection for a stopped gateway

- **Found by** a model-run test of the change for [K28](k28-revocation-without-the-root.md): `key_revoke_trusts_a_rejected_connection.py`.
- **Symptom.** The command succeeded at once, and a gateway behind a rejecting rule accepted the key for another minute.
- **Cause.** ECONNREFUSED counted as proof that the process had ended. An ICMP "port unreachable" and a firewall's TCP reset give the same error.
- **Fix.** Only the gateway's answer or the expiry of its cache counts.
- **Rejected.** The node's state in the map, or a probe of its S3 port: both depend on the network path too. A gateway can poll the root while it counts as down, and the root does not record the polls.
- **Cost.** Each revocation takes a minute while a gateway is stopped, unless it has been removed. The other gateways refuse the key as soon as before.
- **Test.** `TestKeyRevocationWaitsForAGatewayThatRefusesConnections`.
