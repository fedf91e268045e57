# F223: a restarted gateway with broken links refused every request

**Found by** a model-run test of the fix of [F85](f85-servers-that-missed-a-restore.md), which caused it.
A gateway that restarted without a link to a rack with most storage nodes answered 503 until the link returned, although the other racks decoded every volume.
With half of the nodes drained and stopped, one broken link sufficed. While such a rack was silent, a first request took 6 to 9 s.

**Cause.** If the map had half of the storage nodes up and fewer answered, the gateway waited for the failure detector to mark the others down.
It never does so for nodes that the root reaches.

**Fix.** The gateway no longer waits for a map. It sends the nodes that answered to the tablets (`SummaryRequest.UpNodes`), and serves if those decode every volume.
A node that answers counts even if the map has it down, because the root may have excluded the gateway's end of the broken links.
With over 32 nodes, the gateway first calls all of them, since a sample decodes nothing.

**Cost.** That first request waits 3 s for silent nodes, or 6 s with over 32 nodes, and each tablet evaluates its volumes once.
During a cold start, a gateway answers 503 at once, instead of waiting, while under half of the nodes run and cannot decode every volume.
The request has a new optional field. A tablet leader of an earlier release ignores it, and answers by its map.

**Tests.** `TestRestartedGatewayServesWithoutLinksToMostNodes` failed without the fix. `TestFormerClusterWithAnUndecodableVolumeServesNothingAfterARestore` is unchanged.
