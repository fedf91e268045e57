version: "2"
run:
  tests: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - gocritic
    - misspell
    - nilerr
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # Each layer may import only the listed packages of this module. The commands and devtools may import any.
    depguard:
      rules:
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          deny: &module [{pkg: restripe/internal, desc: "it is not in a lower layer"}]
          allow:
            - restripe/internal/base
        erasure:
          list-mode: lax
          files: ["**/internal/erasure/**", "**/internal/placement/**", "**/internal/shard/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/erasure
        rpc:
          list-mode: lax
          files: ["**/internal/rpc/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/rpc
        config:
          list-mode: lax
          files: ["**/internal/config/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/rpc
        tablet:
          list-mode: lax
          files: ["**/internal/tablet/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/rpc
            - restripe/internal/tablet
        tablet-components:
          list-mode: lax
          files: ["**/internal/tablet/wire/**", "**/internal/tablet/routing/**", "**/internal/tablet/transport/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/rpc
            - restripe/internal/tablet/kv
            - restripe/internal/tablet/latency
            - restripe/internal/tablet/replica
            - restripe/internal/tablet/wire
        tablet-leaves:
          list-mode: lax
          files: ["**/internal/tablet/latency/**", "**/internal/tablet/pebblefs/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
        replica:
          list-mode: lax
          files: ["**/internal/tablet/kv/**", "**/internal/tablet/replica/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/tablet/kv
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/erasure
            - restripe/internal/shard
            - restripe/internal/rpc
            - restripe/internal/storage
        storage-protocol:
          list-mode: lax
          files: ["**/internal/storage/*.go", "**/internal/storage/inputcache/**", "!$test"]
          deny: [{pkg: restripe/internal/storage/, desc: "the protocol depends on neither side"}]
          allow:
            - restripe/internal/storage/build
        storage-client:
          list-mode: lax
          files: ["**/internal/storage/{shardclient,pack}/**", "!$test"]
          deny:
            - {pkg: restripe/internal/storage/shardservice, desc: "a client reaches its own node through LocalNode"}
            - {pkg: restripe/internal/storage/shardstore, desc: "only the service uses the disk"}
        storage-service:
          list-mode: lax
          files: ["**/internal/{cluster,control,gateway,admin}/**", "!$test"]
          deny: [{pkg: restripe/internal/storage/shardservice, desc: "only package server runs a storage node"}]
        metadata:
          list-mode: lax
          files: ["**/internal/metadata/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/erasure
            - restripe/internal/shard
            - restripe/internal/tablet
            - restripe/internal/metadata
        metadata-records:
          list-mode: lax
          files: ["**/internal/metadata/{keyspace,suspension,bucketmeta,volumemeta}/**", "!$test"]
          deny:
            - {pkg: "restripe/internal/metadata$", desc: "objects are the highest layer of the metadata"}
            - {pkg: restripe/internal/metadata/volumemeta, desc: "only objects refer to volumes"}
        cluster:
          list-mode: lax
          files: ["**/internal/cluster/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/erasure
            - restripe/internal/placement
            - restripe/internal/shard
            - restripe/internal/rpc
            - restripe/internal/config
            - restripe/internal/tablet
            - restripe/internal/storage
            - restripe/internal/metadata
            - restripe/internal/cluster
        map-values:
          list-mode: lax
          files: ["**/internal/cluster/*.go", "**/internal/cluster/{reconfig,redundancy,voterplan}/**", "!$test"]
          deny:
            - {pkg: restripe/internal/cluster/mapclient, desc: "these packages do no I/O"}
            - {pkg: context, desc: "these packages do no I/O"}
        control:
          list-mode: lax
          files: ["**/internal/control/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/erasure
            - restripe/internal/placement
            - restripe/internal/shard
            - restripe/internal/rpc
            - restripe/internal/config
            - restripe/internal/tablet
            - restripe/internal/storage
            - restripe/internal/metadata
            - restripe/internal/cluster
            - restripe/internal/control
        # Within control: policies and protocols, which depend on no other part of it.
        control-base:
          list-mode: lax
          files:
            - "**/internal/control/planner/**"
            - "**/internal/control/packing/**"
            - "**/internal/control/fanout/**"
            - "**/internal/control/fencing/**"
            - "**/internal/control/volumeapi/**"
            - "**/internal/control/workload/**"
            - "!$test"
          deny: [{pkg: restripe/internal/control, desc: "it is not in a lower layer of control"}]
        # The components that do not use the volume index.
        control-records:
          list-mode: lax
          files:
            - "**/internal/control/allocator/**"
            - "**/internal/control/replicaset/**"
            - "**/internal/control/reporting/**"
            - "**/internal/control/sweeper/**"
            - "**/internal/control/verifier/**"
            - "!$test"
          deny: [{pkg: restripe/internal/control, desc: "it is not in a lower layer of control"}]
          allow:
            - restripe/internal/control/planner
            - restripe/internal/control/packing
            - restripe/internal/control/fanout
            - restripe/internal/control/fencing
            - restripe/internal/control/volumeapi
            - restripe/internal/control/workload
            - restripe/internal/control/replicaset
        # The volume index, and the collector that marks it.
        control-index:
          list-mode: lax
          files:
            - "**/internal/control/volumeindex/**"
            - "**/internal/control/collector/**"
            - "!$test"
          deny: [{pkg: restripe/internal/control, desc: "it is not in a lower layer of control"}]
          allow:
            - restripe/internal/control/planner
            - restripe/internal/control/fanout
            - restripe/internal/control/fencing
            - restripe/internal/control/allocator
            - restripe/internal/control/reporting
            - restripe/internal/control/volumeindex
        # The workers. Neither imports the other.
        control-workers:
          list-mode: lax
          files:
            - "**/internal/control/compactor/**"
            - "**/internal/control/converter/**"
            - "!$test"
          deny: [{pkg: restripe/internal/control, desc: "it is not in a lower layer of control"}]
          allow:
            - restripe/internal/control/planner
            - restripe/internal/control/packing
            - restripe/internal/control/fanout
            - restripe/internal/control/fencing
            - restripe/internal/control/volumeapi
            - restripe/internal/control/workload
            - restripe/internal/control/allocator
            - restripe/internal/control/reporting
            - restripe/internal/control/sweeper
            - restripe/internal/control/verifier
            - restripe/internal/control/volumeindex
            - restripe/internal/control/collector
        coordinator-base:
          list-mode: lax
          files: ["**/internal/control/coordinator/{mapstore,rootlineage,liveness}/**", "!$test"]
          deny: [{pkg: restripe/internal/control/coordinator, desc: "it is not in a lower layer"}]
          allow:
            - restripe/internal/control/coordinator/mapstore
            - restripe/internal/control/coordinator/rootlineage
        gateway:
          list-mode: lax
          files: ["**/internal/gateway/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/erasure
            - restripe/internal/shard
            - restripe/internal/rpc
            - restripe/internal/config
            - restripe/internal/tablet
            - restripe/internal/storage
            - restripe/internal/metadata
            - restripe/internal/cluster
            - restripe/internal/control/volumeapi
            - restripe/internal/gateway
        s3-transport:
          list-mode: lax
          files: ["**/internal/gateway/s3/httpconn/**", "**/internal/gateway/s3/xmldoc/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/gateway/s3/apierror
        s3-auth:
          list-mode: lax
          files: ["**/internal/gateway/s3/auth/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/cluster/access
            - restripe/internal/gateway/s3/apierror
            - restripe/internal/gateway/s3/postform
            - restripe/internal/gateway/s3/sigv4
        s3-exchange:
          list-mode: lax
          files: ["**/internal/gateway/s3/exchange/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/metadata
            - restripe/internal/cluster
            - restripe/internal/gateway/object
            - restripe/internal/gateway/writepath
            - restripe/internal/gateway/s3/apierror
            - restripe/internal/gateway/s3/auth
            - restripe/internal/gateway/s3/httpconn
            - restripe/internal/gateway/s3/payload
            - restripe/internal/gateway/s3/sigv4
            - restripe/internal/gateway/s3/sse
            - restripe/internal/gateway/s3/xmldoc
        s3-handlers:
          list-mode: lax
          files: ["**/internal/gateway/s3/*api/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/metadata
            - restripe/internal/cluster/access
            - restripe/internal/gateway/object
            - restripe/internal/gateway/s3/apierror
            - restripe/internal/gateway/s3/auth
            - restripe/internal/gateway/s3/exchange
            - restripe/internal/gateway/s3/payload
            - restripe/internal/gateway/s3/postform
            - restripe/internal/gateway/s3/sigv4
            - restripe/internal/gateway/s3/sse
            - restripe/internal/gateway/s3/timestamp
            - restripe/internal/gateway/s3/xmldoc
        gateway-data:
          list-mode: lax
          files: ["**/internal/gateway/tabletcall/**", "**/internal/gateway/bucketcache/**", "**/internal/gateway/readpath/**", "**/internal/gateway/writepath/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/erasure
            - restripe/internal/shard
            - restripe/internal/rpc
            - restripe/internal/tablet
            - restripe/internal/storage
            - restripe/internal/metadata
            - restripe/internal/cluster
            - restripe/internal/control
            - restripe/internal/gateway/tabletcall
        gateway-object:
          list-mode: lax
          files: ["**/internal/gateway/object/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/shard
            - restripe/internal/rpc
            - restripe/internal/config
            - restripe/internal/tablet
            - restripe/internal/storage
            - restripe/internal/metadata
            - restripe/internal/cluster
            - restripe/internal/gateway/bucketcache
            - restripe/internal/gateway/readpath
            - restripe/internal/gateway/tabletcall
            - restripe/internal/gateway/writepath
        admin:
          list-mode: lax
          files: ["**/internal/admin/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/erasure
            - restripe/internal/placement
            - restripe/internal/shard
            - restripe/internal/rpc
            - restripe/internal/config
            - restripe/internal/tablet
            - restripe/internal/storage
            - restripe/internal/metadata
            - restripe/internal/cluster
            - restripe/internal/control
            - restripe/internal/gateway/object
            - restripe/internal/gateway/s3
            - restripe/internal/telemetry
            - restripe/internal/admin
        telemetry:
          list-mode: lax
          files: ["**/internal/telemetry/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/rpc
            - restripe/internal/storage/shardstore
            - restripe/internal/gateway/s3
        server:
          list-mode: lax
          files: ["**/internal/server/**", "!$test"]
          deny: *module
          allow:
            - restripe/internal/base
            - restripe/internal/rpc
            - restripe/internal/config
            - restripe/internal/tablet
            - restripe/internal/storage
            - restripe/internal/metadata
            - restripe/internal/cluster
            - restripe/internal/control
            - restripe/internal/gateway
            - restripe/internal/telemetry
            - restripe/internal/server/nodedisk
    forbidigo:
      forbid:
        - pattern: ^time\.Now$
          msg: The local wall clock may be wrong. Use Transaction.GetTime, or a clock.Shared.
  exclusions:
    rules:
      # Other packages also use time.Now to measure durations.
      - linters: [forbidigo]
        path-except: ^internal/(metadata|control/planner)/
      - linters: [forbidigo]
        path: _test\.go$
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
