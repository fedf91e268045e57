# F100: a removed gateway accepted writes

- **Found by** a model-run test of the operator's tools.
- **Symptom.** PUTs were acknowledged for 0.3 s after `node remove` had returned.
- **Cause.** The gateway learned of its removal only by polling the map.
- **Fix.** The command makes each removed gateway that is up read the map, and returns after its answer or its exit. It fails after 30 s without either, and says that the node is removed but must be stopped.
  A gateway that is cut off from the root cannot be told; it stops serving with its cached keys (K28).
- **Cost.** One call per removed gateway.
- **Test.** `TestGatewayRefusesRequestsOnceItsRemovalHasReturned`.
