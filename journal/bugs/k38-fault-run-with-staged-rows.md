# K38: staged rows rarely met a wave in the fault run

A model-run review found that the fault run [packs after 500 ms](../fault-tests.md#why-late-rounds-were-slow), and that its runs with the default delay and with seed 11 had each once ended without a verdict.

```sh
go test ./test -run FaultsDuringConversionsLoseNoData/BASIS -fault-seed 11 -fault-pack-delay 10m
```

Each basis passed one such run on 4 cores, in 204 and 227 s, with every kind of fault once. No row was due for packing before the final `gc`, so the waves converted staged rows.
The product did not change. The 30-minute runs were not repeated, and the default suite still packs after 500 ms.

[A later review](../eased-tests.md) has made the tests stricter.
