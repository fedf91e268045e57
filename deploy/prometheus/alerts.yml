groups:
  - name: restripe
    rules:
      - alert: RestripeNotScraped
        expr: absent(restripe_cluster_reachable)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Prometheus gets no metrics from restripe dashboard, so no other alert can fire."}
      - alert: RestripeUnreachable
        expr: restripe_cluster_reachable == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The cluster does not answer. Run restripe status."}
      - alert: RestripeOutage
        expr: restripe_cluster_outage == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No gateway is available, or reads or writes are refused. Run restripe status."}
      - alert: RestripeCertificateInvalid
        expr: restripe_invalid_certificates > 0
        labels: {severity: critical}
        annotations: {summary: "A gateway's S3 certificate has expired or is not valid yet. Run restripe status."}
      - alert: RestripeDataUnreadable
        expr: restripe_min_fault_tolerance < 0
        labels: {severity: critical}
        annotations: {summary: "Some objects are unreadable. Run restripe object damaged."}
      - alert: RestripeNoRedundancy
        expr: restripe_min_fault_tolerance == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The loss of one more node would make objects unreadable. Stop no node."}
      - alert: RestripeNotRackTolerant
        expr: restripe_not_rack_tolerant_bytes > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Some data is placed so that it would not survive the loss of a rack. Run restripe status."}
      - alert: RestripeMetadataNotRackTolerant
        expr: restripe_not_rack_tolerant_tablets > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} metadata tablets would not survive the loss of a rack. Add metadata servers in other racks."}
      - alert: RestripeRackDown
        expr: restripe_down_racks > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} racks are down. Run restripe status."}
      - alert: RestripeNodesDown
        expr: sum without (state) (restripe_nodes{state=~"down|lost"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes of cohort {{ $labels.cohort }} are down. Repair or remove them."}
      - alert: RestripeTabletsDegraded
        expr: restripe_degraded_tablets > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} metadata tablets lack a replica. Run restripe status."}
      - alert: RestripeRepairBlocked
        expr: restripe_repair_blocked_volumes > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "The repair of {{ $value }} volumes is blocked. Run restripe status for the reason."}
      - alert: RestripeRepairSlow
        expr: restripe_repair_backlog_volumes > 0
        for: 12h
        labels: {severity: warning}
        annotations: {summary: "Volumes have awaited repair for 12 hours. Consider a higher --repair-cap."}
      - alert: RestripeSpaceLow
        expr: restripe_free_bytes / restripe_capacity_bytes < 0.1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Cohort {{ $labels.cohort }} has less than 10% of free space."}
      - alert: RestripeMetadataSpaceLow
        expr: restripe_low_space_metadata_servers > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} metadata servers are low on disk space. Run restripe status for their names."}
      - alert: RestripeClockWrong
        expr: restripe_max_clock_skew_seconds > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A node's clock is wrong by {{ $value }} seconds. Run restripe status for its name."}
      - alert: RestripeWaveBlocked
        expr: restripe_wave_state{state="blocked"} == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The wave is blocked. Run restripe convert status for the reason."}
      - alert: RestripeWaveStalled
        expr: restripe_wave_state{state="running"} == 1 and ignoring (state) (changes(restripe_wave_converted_bytes[30m]) == 0 and restripe_wave_network_bytes_per_second == 0)
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The wave is running but makes no progress."}
      - alert: RestripeChangeAdvised
        expr: restripe_cohort_change_advised == 1
        for: 1h
        labels: {severity: info}
        annotations: {summary: "Cohort {{ $labels.cohort }} should change its profile. Run restripe advise."}
      - alert: RestripeReadsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(restripe_s3_read_latency_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Read p99 is above 50 ms."}
      - alert: RestripeRequestsFailing
        expr: sum by (job) (rate(restripe_s3_requests_total{status=~"500|503|aborted"}[5m])) / sum by (job) (rate(restripe_s3_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "More than 1% of S3 requests fail."}
