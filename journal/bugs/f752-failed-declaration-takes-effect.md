# F752: a `declare-lost` that failed had already turned off the witness check

- **Found by** a model-run test of placement, `failed_declare_lost_takes_effect.py`.
- **Symptom.** With a mistyped address, the command failed with "no node has the address", after the root had started without its witnesses.
- **Cause.** Servers accepted any address. The command checked them last, because it reads the map from the root's leader.
- **Fix.** A server with a replica of the root refuses the whole declaration if an address is in neither its stored map nor its tablets. The command fails with that error,
  unless another recovering replica of the root has accepted it. The refusing server then has an older map, and is listed as not reached.
- **Rejected.** A first round that only checks the addresses: it needs a new call, and without a leader nobody knows the active level.
- **Cost.** None. Servers of the previous release, and those without a replica of the root, still accept any address.
- **Test.** `TestColdStartWithFiveOfEightServers`.
