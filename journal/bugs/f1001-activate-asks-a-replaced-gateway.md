# F1001: `encryption activate` was refused after a gateway host's disk had been replaced

- **Found by** a model-run test of the operator's tools, `activate_refuses_replaced_gateway_disk.py`.
- **How it showed.** Until the repair ended, `encryption status` listed the gateway twice, once with an error, and `activate` asked to start or remove it.
- **Cause.** `syncGateways` omitted removed nodes, but not the former ID of a replaced disk.
- **Fix.** It omits every node in the state `NodeReplaced`, as the other commands do. No other command had the narrower test.
- **Options.** `--skip-unreachable-gateways` is no remedy, because it also skips real gateways.
- **Test.** `TestFormerIDOfAReplacedDiskIsNoGateway`.
- **Cost.** None. A replaced node that returns with its disk and without the key serves nothing until it has the key.
