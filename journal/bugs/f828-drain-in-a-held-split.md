# F828: a drain in a held split made the wave move 1.2 times the minimum

- **Found by** a model-run test that drained a parity node while the window was closed.
- **Cause.** A suspended conversion followed a slot to another node only if the former one was lost. After a move it found another target, and dropped its progress on all of them.
- **Fix.** It follows every slot that an operation moves, and that operation builds the replaced target, as a repair does. The script then measured 1.00 times the minimum.
- **Test.** `TestDrainOfAParityNodeKeepsTheProgressOfAHeldSplit`.
- **Cost.** Such a drain, rebalance or relocation also reads the inputs of that one target, under the repair cap. Its dry run omits those bytes. Only volumes with a suspended conversion are affected, at most the builds that were running.
