# F48: a voter without the metadata role

A model-run test of the operator's commands restarted a metadata server with only the storage role. Its tablets stayed at 7 working voters beside two spare servers,
and three further failures stopped the root. `PlaceMembers` kept every member that was neither gone nor draining, and the node was up.

A member without the role now counts as gone, and a move to such a node ends. The replacement starts at once, without the repair delay, so a role that is removed by mistake costs a copy of the replicas.

Test: `TestVoterWithoutTheMetadataRoleIsReplaced`.
