# F10: new tablets with 5 voters

A model-run test of the operator's commands raised the tablet count while 3 of 8 metadata servers were up and in maintenance. The new tablets got 5 voters,
and the loss of 3 other disks destroyed them. `placeMissingTablets` took the servers in service, however few.

A new tablet now gets what an existing one keeps: servers in maintenance, and draining ones up to 7 voters, if it would otherwise have fewer voters or not survive a rack.
It waits while servers that are down leave it fewer than 7. A fixed minimum of 7 was rejected, because it would stop clusters with 3 or 5 servers.
The cost is that `settings --tablets` takes effect only once those servers are back or lost.

Tests: `TestNewTabletUsesServersInMaintenanceOnlyIfItsToleranceNeedsThem`, `TestNewTabletUsesDrainingServersUpToSevenVoters` and `TestNewTabletWaitsForServersThatAreDown`.
