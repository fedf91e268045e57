# Two machines whose clocks disagree

## The problem

With fewer than three machines, the one with more voters decided the cluster time ([K13](bugs/k13-exceptions-to-one-wrong-clock.md)). Its wrong clock could end a retention early.

| Option | Result |
|---|---|
| The majority of processes | The bug |
| The clock that agrees with the earlier time | A suspension stops both clocks of a machine, so it looks like a step of the other |
| The earlier of the two | A retention that starts at an early time ends early |
| Refuse | Chosen. It was once rejected because a gateway's clock can then stop all writes. That costs time in a cluster that cannot survive a machine's loss anyway, and `status` names a clock that differs |

## Silence

The first design waited for a silent second machine, as a server does for two or more. But the root marks nodes down only once it has a time, so a cold start without
that machine, which may run just one gateway, would never end. A reboot also changes a machine's ID, so the map of a single machine can list two.
A server therefore starts without a silent second machine. While that counts as up, the server takes no step of its own clock.

## Limits

- A machine that hears no other has no reference. A wrong clock and the absence of the only other machine are two faults.
- A cold start still waits if one machine has a quorum of the root, and the map has two or more others up, which all stay off. Starting any node on them ends the wait, and so does `node declare-lost`.
  Going on would let the machine that boots first decide. This follows from the code, and was not run.

## Tests

`TestTimeIsUnconfirmedWhileTwoMachinesDisagree` failed before in all three cases. `TestMachineWithoutAReferenceTakesNoStepWhileAnotherIsUp` covers silence. All use simulated machine IDs.
