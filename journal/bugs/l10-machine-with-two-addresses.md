# L10, F1074, F1080: a host was its address, although the boot ID showed otherwise

- **Found by** model-run tests of the fix of [F740](f740-host-with-two-names.md).
- **Symptom.** A machine that had always had two addresses, or had a new disk alone on a new one, counted as two hosts, and could get 6 chunks of a stripe. The former address of a node that was down joined its machine with that address's new owner.
- **Cause.** The boot ID only confirmed a change of name that the cluster had seen. It had been rejected as sole evidence, because the containers of a test cluster share one.
- **Fix.** That objection holds only if all running storage nodes share one boot ID, and no placement survives the loss of that machine anyway. In any other cluster, from level 5 on:
  - A storage node without `host` joins the names of all storage nodes of its machine.
  - An absent node without `host`, whose machine runs without its address, counts with that machine, and its address joins nothing. After a reboot its boot ID no longer runs, so it keeps its address, which F1080's rejected option did not.

| Option | Why not |
|---|---|
| Refuse a second address on a machine | It locks out running nodes, and a renumbering passes through that state |
| Join declared hosts too | A test cluster could no longer simulate hosts on a few machines |
| Separate running machines that share an address | Virtual machines behind one address fail together |
| `/etc/machine-id`, which outlasts a reboot | Cloned images share it, and containers do not |

- **Cost.** Containers on several machines that declare no `host` count as their machines from the finalization on, which can split volumes. Every change of a node's state visits all nodes, in each copy of the map.
- **Limit.** Virtual machines with addresses of their own must still declare their `host`, since nothing shows it.
- **Tests.** `TestMachineWithTwoAddressesCountsOnce`, `TestMachineTakesTheAddressOfANodeThatIsDown`, and `TestDeclaredHostsOfOneMachineStayApart` for the exception.
  `TestNodeOnAnotherMachineLeavesItsHost` had given a node one machine's boot ID and another's address, and expected them to stay two hosts. It now moves the boot ID too, and expects one host otherwise.
