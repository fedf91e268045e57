# F241: a repair preferred a large node to the rack tolerance

- **Found by** a model-run test of repair with nearly full spare nodes.
- **Symptom.** The spare nodes in the lost node's rack had room for a data slot, but not for a parity slot. The repair used a large node of another rack, and reads failed after that rack's loss. A drain in the same cluster was refused.
- **Cause.** `replaceSlots` offered the smaller nodes only if the first placement failed, but a placement also succeeds without rack tolerance.
- **Fix.** It also offers them if the first placement tolerates a smaller failure domain than the volume does. It takes the second placement if that tolerates a larger domain than the first, and each node has room for all of its new slots.
- **Cost.** A second placement for such volumes. It is greedy, as in [F227](f227-mixed-slots-demand-parity-space.md), so it can miss a placement that exists.
- **Test.** `TestSlotMovesToASmallNodeThatKeepsTheRackTolerance`.
