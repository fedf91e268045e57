# F285 to F287: a running host with two addresses conceals a move (open)

A model-run test of the fix of F272 found these. The fix of F269 has caused F287, and stays because F269 needs fewer steps. In each, one node of a host was late at its new address while a node moved between two other hosts.
Nothing was narrowed, and 4 of 4 new objects were unreadable without that node's destination. The causes are from reading, and no fix was tried.

| ID | Further trigger | Cause | Test that is expected to fail |
|---|---|---|---|
| F285 | The root's leader changes before the move | The new leader has no `hostArrivals`, so the host counts twice at the move. When the late node registers, the baseline has no tolerance left | `TestChangeOfHostAfterAFailoverBesideTwoAddressesKeepsTheHostToleranceOfWrites` |
| F286 | The new address also has another host's node, which is down when the late node registers | The shared destination makes the host count twice, and `listSharedDestinations` then ignores the silent node | `TestChangeOfHostBesideASharedNewAddressKeepsTheHostToleranceOfWrites` |
| F287 | The new address still lists a dead node of its former host, and has an added disk that is down when the late node registers | The added disk lets the dead node date the address, so the host counts twice | `TestChangeOfHostBesideAReusedAddressWithAnAddedDiskKeepsTheHostToleranceOfWrites` |
