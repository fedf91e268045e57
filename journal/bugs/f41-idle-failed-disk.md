# F41: an idle node with a failed disk counted as healthy

**Found by** a model-run test of disk faults. It shut down one node's XFS and sent no request. After 60 s `status` was healthy at tolerance 3.

**Cause.** The disk check wrote its block only after another operation had met a device error. On an idle node the next one could be the sweep, 6 hours later.

**Fix.** A probe starts the same write, sync and read every 30 s, and does not wait for it. Its error is observed like that of any operation, so the
next probe runs a check whose result counts. If it hangs, the timing of F50 finds it.

Passing on the error of the probe's `stat` was not chosen: it finds only a file system that fails cached lookups, and no hang.
A probe that waits for the periodic write would make a busy disk look like a late node.

**Cost.** One synced 4 KiB write per node and 30 s. A failure can stay unnoticed for 30 s, and a hang for 40 s.

**Test.** `TestDiskWithoutRequestsIsSampled` fails on f29bcb6. The original script passes.
