# F742: a rebalance took the parity that data kept after a rack's loss

- **Found by** a model-run test of a provider's expansion: a seventh rack joined 6+3 volumes with at most 2 chunks in a rack.
- **Symptom.** The rebalance moved 3 chunks of some stripes into the new rack. That rack and one more node then made objects unreadable.
- **Cause.** A move had only to leave at most r chunks in a rack.
- **Fix.** `weakensRackSpread` refuses a move, also the return of a shared volume, that raises the most chunks of a stripe in one rack. Like `status`, it counts the slots that the volume's rows use.
- **Rejected.** Forbidding every move into a fuller rack would keep all data off a node that joins an existing one.
- **Cost.** A rack with more than its share of the capacity stays emptier than the others. A shared volume stays shared if its cohort has too few racks for its spread. Drains and repairs may still weaken it, because they must finish.
- **Test.** `TestRebalanceKeepsTheParitiesThatARackLossLeaves`. Script: `rebalance_weakens_rack_spread.py`.
