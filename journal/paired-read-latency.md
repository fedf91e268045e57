# Does a split raise read p99?

## Question

In the [site run](time-breakdown.md) a split had a read p99 of 159 ms, and the baseline before it 68. Is that the wave, the links that any traffic would load, or the drift of the machines?
And what do a cold cache, slow disks and a rack's loss at the highest load do to the wave? One machine cannot say, because its nodes share cores and have no links.
The cap, the 30 nodes and the cores are per machine, so a quarter of the site answers it: 33 storage machines in 33 racks, 14 metadata servers and 4 gateways.
