# F739: one host was accepted in two racks

- **Found by** a model-run test of edited configuration files.
- **Symptom.** The file of one of a host's 6 disks had another rack. Volumes put 4 chunks on that host, `status` was healthy, and its loss made objects unreadable.
- **Cause.** Nothing compared the racks of a host's nodes, and the placement assumes that a host lies within a rack.
- **Fix.** `init`, the registration and `node confirm` refuse it with `ErrHostInTwoRacks`. The refused server exits with 1, so that systemd tries again: the node with the wrong file may have registered first.
  A node that the cluster already lists on that host is admitted, as is its replacement disk. `status` warns of such a host, so an upgrade locks out no data, and its `wait healthy` goes on.
- **Exemptions.** `dev up` and most tests put many racks on one address. A cluster with one host is therefore exempt, and so is a loopback address without `host` or `shares_link`, of which `status` only warns.
  A known node that changes its host is compared only with nodes that are up, or two stopped hosts could not exchange their addresses.
- **Rejected.** Refusing only a declared `host` misses the files of `deploy`, which have none. Giving the host its majority's rack is a guess, and moves data without a confirmation. Writing `host` in every file of `deploy` does nothing for other files.
- **Cost.** A cluster that simulates several racks on each of several machines must declare a `host` for each rack before it adds nodes. A new node's registration visits all nodes once.
- **Remainder.** An earlier release's contradiction got only the warning, as did one with stopped nodes. So did a known node's change of `host`: the probe of its refused registration recorded it anyway.
  From level 5 on, all running storage nodes of such a host have a [rack conflict](l09-unconfirmed-rack.md), which needs no guess at the right rack. A probe no longer records a host that would have one.
  A host with most storage nodes is exempt, or one further machine would stop a test cluster. `status` warns of it. `TestHostInTwoRacksTakesNoWrites` shows both parts.
- **Tests.** `TestAdmissionRefusesAHostInTwoRacks`, `TestSeedsOfAHostNeedOneRackUnlessItIsTheOnlyHost`, `TestRackIsConfirmedOnlyForAWholeHost`, `TestStatusWarnsOfTopologyThatExposesData`. Script: `host_in_two_racks_loses_data_with_one_host.py`.
