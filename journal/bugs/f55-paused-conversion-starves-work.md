# F55: a paused conversion stopped scrubs and drains

**Found by** a model-run test of waves. `scrub --wait` and `node drain --wait` waited until `convert resume`.

**Cause.** A volume with an operation had no rule for relocation, retirement or scrub. A conversion also began before the shards of a move had retired.

**Fix.** A paused conversion is suspended, after its running batches, whenever one of those rules has a step. Running them beside the operation would be unsafe, because it can keep a retiring shard.
The shards of a repair or a move retire before a conversion begins. The first version lost the progress of a conversion that adds a parity, because the resumption drew another node; it now takes the suspended slots.

**Cost.** Two more commits per suspension.

**Test.** The tests in `statemachine/starvation_test.go`.
