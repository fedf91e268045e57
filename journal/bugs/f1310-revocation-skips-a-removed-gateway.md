# F1310: `key revoke` did not wait for a gateway that had just been removed

- **Found by** a model-run review.
- **Symptom.** The command succeeded at once, although a removed or replaced gateway that is cut off authenticates with its cached keys for a minute. A removal revokes its certificate, so it can then serve only what needs no other node; a replacement does not.
- **Cause.** The command asked the gateways of the map, which a removed node leaves within seconds.
- **Fix.** The configuration has the time at which a gateway last left (level 5). Commands that take a right away wait until 70 s after it, and never over a minute.
- **Rejected.** A wait in `node remove`: it can be interrupted, and a replacement has no command.
- **Cost.** Those commands are slow for 70 s after a removal, even an orderly one. Below level 5 they do not wait.
- **Test.** `TestKeyRevocationWaitsForARemovedGateway`.
