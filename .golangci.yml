version: "2"
run:
  tests: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, gocritic, misspell, nilerr, nolintlint,
    unconvert, usestdlibvars, wastedassign]
  settings:
    # Each layer may import only the listed packages of this module. The commands and devtools may import any.
    depguard:
      rules:
        base:
          <<: &layer {list-mode: lax, deny: [{pkg: restripe/internal, desc: "not a lower layer"}]}
          files: ["**/internal/base/**", "!$test"]
          allow: [&base restripe/internal/base]
        erasure:
          <<: *layer
          files: ["**/internal/{erasure,placement,shard}/**", "!$test"]
          allow: [*base, &erasure restripe/internal/erasure]
        rpc:
          <<: *layer
          files: ["**/internal/rpc/**", "!$test"]
          allow: [*base, &rpc restripe/internal/rpc]
        config:
          <<: *layer
          files: ["**/internal/config/**", "!$test"]
          allow: [*base, *rpc]
        tablet:
          <<: *layer
          files: ["**/internal/tablet/**", "!$test"]
          allow: [*base, *rpc, &tablet restripe/internal/tablet]
        tablet-components:
          <<: *layer
          files: ["**/internal/tablet/{wire,routing,transport}/**", "!$test"]
          allow: [*base, *rpc, &kv restripe/internal/tablet/kv, restripe/internal/tablet/latency,
            restripe/internal/tablet/replica, restripe/internal/tablet/wire]
        tablet-leaves:
          <<: *layer
          files: ["**/internal/tablet/{latency,pebblefs}/**", "!$test"]
          allow: [*base]
        replica:
          <<: *layer
          files: ["**/internal/tablet/{kv,replica}/**", "!$test"]
          allow: [*base, *kv]
        storage:
          <<: *layer
          files: ["**/internal/storage/**", "!$test"]
          allow: [*base, *erasure, &shard restripe/internal/shard, *rpc, &storage restripe/internal/storage]
        storage-protocol:
          list-mode: lax
          deny: [{pkg: restripe/internal/storage/, desc: "the protocol depends on neither side"}]
          files: ["**/internal/storage/*.go", "**/internal/storage/inputcache/**", "!$test"]
          allow: [restripe/internal/storage/build]
        storage-client:
          deny:
            - {pkg: restripe/internal/storage/shardservice, desc: "a client reaches its own node through LocalNode"}
            - {pkg: restripe/internal/storage/shardstore, desc: "only the service uses the disk"}
          files: ["**/internal/storage/{shardclient,pack}/**", "!$test"]
        storage-service:
          deny: [{pkg: restripe/internal/storage/shardservice, desc: "only package server runs a storage node"}]
          files: ["**/internal/{cluster,control,gateway,admin}/**", "!$test"]
        metadata:
          <<: *layer
          files: ["**/internal/metadata/**", "!$test"]
          allow: [*base, *erasure, *shard, *tablet, &metadata restripe/internal/metadata]
        metadata-records:
          deny:
            - {pkg: "restripe/internal/metadata$", desc: "objects are the highest layer of the metadata"}
            - {pkg: restripe/internal/metadata/volumemeta, desc: "only objects refer to volumes"}
          files: ["**/internal/metadata/{keyspace,suspension,bucketmeta,volumemeta}/**", "!$test"]
        cluster:
          <<: *layer
          files: ["**/internal/cluster/**", "!$test"]
          allow: [*base, *erasure, &placement restripe/internal/placement, *shard, *rpc,
            &config restripe/internal/config, *tablet, *storage, *metadata, &cluster restripe/internal/cluster]
        map-values:
          deny:
            - {pkg: restripe/internal/cluster/mapclient, desc: "these packages do no I/O"}
            - {pkg: context, desc: "these packages do no I/O"}
          files: ["**/internal/cluster/*.go", "**/internal/cluster/{reconfig,redundancy,voterplan}/**", "!$test"]
        control:
          <<: *layer
          files: ["**/internal/control/**", "!$test"]
          allow: [*base, *erasure, *placement, *shard, *rpc, *config, *tablet, *storage, *metadata, *cluster,
            &control restripe/internal/control]
        # Within control: policies and protocols, which depend on no other part of it.
        control-base:
          <<: &control-layer {list-mode: lax, deny: [{pkg: restripe/internal/control, desc: "not a lower layer"}]}
          files: ["**/internal/control/{planner,packing,fanout,fencing,volumeapi,workload}/**", "!$test"]
        # The components that do not use the volume index.
        control-records:
          <<: *control-layer
          files: ["**/internal/control/{allocator,replicaset,reporting,sweeper,verifier}/**", "!$test"]
          allow: [&planner restripe/internal/control/planner, &packing restripe/internal/control/packing,
            &fanout restripe/internal/control/fanout, &fencing restripe/internal/control/fencing,
            &volumeapi restripe/internal/control/volumeapi, &workload restripe/internal/control/workload,
            restripe/internal/control/replicaset]
        # The volume index, and the collector that marks it.
        control-index:
          <<: *control-layer
          files: ["**/internal/control/{volumeindex,collector}/**", "!$test"]
          allow: [*planner, *fanout, *fencing, &allocator restripe/internal/control/allocator,
            &reporting restripe/internal/control/reporting, &volumeindex restripe/internal/control/volumeindex]
        # The workers. Neither imports the other.
        control-workers:
          <<: *control-layer
          files: ["**/internal/control/{compactor,converter}/**", "!$test"]
          allow: [*planner, *packing, *fanout, *fencing, *volumeapi, *workload, *allocator, *reporting,
            restripe/internal/control/sweeper, restripe/internal/control/verifier, *volumeindex,
            restripe/internal/control/collector]
        coordinator-base:
          list-mode: lax
          deny: [{pkg: restripe/internal/control/coordinator, desc: "it is not in a lower layer"}]
          files: ["**/internal/control/coordinator/{mapstore,rootlineage,liveness}/**", "!$test"]
          allow: [restripe/internal/control/coordinator/mapstore, restripe/internal/control/coordinator/rootlineage]
        gateway:
          <<: *layer
          files: ["**/internal/gateway/**", "!$test"]
          allow: [*base, *erasure, *shard, *rpc, *config, *tablet, *storage, *metadata, *cluster, *volumeapi,
            &gateway restripe/internal/gateway]
        s3-transport:
          <<: *layer
          files: ["**/internal/gateway/s3/{httpconn,xmldoc}/**", "!$test"]
          allow: [*base, &apierror restripe/internal/gateway/s3/apierror]
        s3-auth:
          <<: *layer
          files: ["**/internal/gateway/s3/auth/**", "!$test"]
          allow: [*base, &access restripe/internal/cluster/access, *apierror,
            &postform restripe/internal/gateway/s3/postform, &sigv4 restripe/internal/gateway/s3/sigv4]
        s3-exchange:
          <<: *layer
          files: ["**/internal/gateway/s3/exchange/**", "!$test"]
          allow: [*base, *metadata, *cluster, &object restripe/internal/gateway/object,
            &writepath restripe/internal/gateway/writepath, *apierror, &auth restripe/internal/gateway/s3/auth,
            restripe/internal/gateway/s3/httpconn, &payload restripe/internal/gateway/s3/payload, *sigv4,
            &sse restripe/internal/gateway/s3/sse, &xmldoc restripe/internal/gateway/s3/xmldoc]
        s3-handlers:
          <<: *layer
          files: ["**/internal/gateway/s3/*api/**", "!$test"]
          allow: [*base, *metadata, *access, *object, *apierror, *auth, restripe/internal/gateway/s3/exchange, *payload,
            *postform, *sigv4, *sse, restripe/internal/gateway/s3/timestamp, *xmldoc]
        gateway-data:
          <<: *layer
          files: ["**/internal/gateway/{tabletcall,bucketcache,readpath,writepath}/**", "!$test"]
          allow: [*base, *erasure, *shard, *rpc, *tablet, *storage, *metadata, *cluster, *control,
            &tabletcall restripe/internal/gateway/tabletcall]
        gateway-object:
          <<: *layer
          files: ["**/internal/gateway/object/**", "!$test"]
          allow: [*base, *shard, *rpc, *config, *tablet, *storage, *metadata, *cluster,
            restripe/internal/gateway/bucketcache, restripe/internal/gateway/readpath, *tabletcall, *writepath]
        admin:
          <<: *layer
          files: ["**/internal/admin/**", "!$test"]
          allow: [*base, *erasure, *placement, *shard, *rpc, *config, *tablet, *storage, *metadata, *cluster, *control,
            *object, &s3 restripe/internal/gateway/s3, &telemetry restripe/internal/telemetry, restripe/internal/admin]
        admin-base:
          list-mode: lax
          deny: [{pkg: restripe/internal/admin, desc: "not a lower layer"}]
          files: ["**/internal/admin/{adminconn,describe}/**", "!$test"]
          allow: [restripe/internal/admin/describe]
        telemetry:
          <<: *layer
          files: ["**/internal/telemetry/**", "!$test"]
          allow: [*base, *rpc, restripe/internal/storage/shardstore, *s3]
        server:
          <<: *layer
          files: ["**/internal/server/**", "!$test"]
          allow: [*base, *shard, *rpc, *config, *tablet, *storage, *metadata, *cluster, *control, *gateway, *telemetry,
            restripe/internal/server/nodedisk]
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
  enable: [gofmt]
