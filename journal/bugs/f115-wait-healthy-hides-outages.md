# F115: `wait healthy` called a cluster with an outage healthy

A model-run review of the tests found that the command printed "The cluster is healthy." while `status` reported an outage, such as undecodable blocks.
The command ignores outages on purpose, because the procedures that end them wait with it, and it printed a fixed sentence.

It still exits with 0, and now prints the outages instead. `TestStatusReportsDeadGatewaysAndFullCluster` requires that.
