# A failed poll or scrape ends a series, which would resolve its alert and restart the `for` duration. So each rule reads the
# last value of 5 minutes. A longer gap raises RestripeUnreachable or RestripeNotScraped.
groups:
  - name: restripe
    rules:
      - alert: RestripeNotScraped
        expr: absent(restripe_cluster_reachable)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Prometheus gets no metrics from restripe dashboard, so no other alert can fire."}
      - alert: RestripeUnreachable
        expr: last_over_time(restripe_cluster_reachable[5m]) == 0 or avg_over_time(restripe_cluster_reachable[5m]) < 0.5
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The cluster does not answer. Run restripe status."}
      - alert: RestripeOutage
        expr: last_over_time(restripe_cluster_outage[5m]) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No gateway is available, or reads or writes are refused. Run restripe status."}
      - alert: RestripeTabletUnavailable
        expr: last_over_time(restripe_unavailable_tablets[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} metadata tablets refuse requests. Run restripe status for the servers to start."}
      - alert: RestripeStatusUnknown
        expr: avg_over_time(restripe_cluster_unknown[5m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Nodes or tablets keep answering late, so other alerts rest on old figures. Check the servers' load."}
      - alert: RestripeCertificateInvalid
        expr: last_over_time(restripe_invalid_certificates[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "A gateway's S3 certificate has expired or is not valid yet. Run restripe status."}
      - alert: RestripeMasterKeyMissing
        expr: last_over_time(restripe_missing_master_keys[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "A gateway's file lacks the master key. Run restripe status, and copy the file back."}
      - alert: RestripeDataUnreadable
        expr: last_over_time(restripe_unreadable_bytes[5m]) > 0 or (last_over_time(restripe_min_fault_tolerance[5m]) < 0 unless last_over_time(restripe_unavailable_tablets[5m]) > 0)
        labels: {severity: critical}
        annotations: {summary: "Some objects are unreadable. Run restripe object damaged."}
      - alert: RestripeNoRedundancy
        expr: last_over_time(restripe_min_fault_tolerance[5m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The loss of one more node would make objects unreadable. Stop no node."}
      - alert: RestripeNotRackTolerant
        expr: last_over_time(restripe_not_rack_tolerant_bytes[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Some data is placed so that it would not survive the loss of a rack. Run restripe status."}
      - alert: RestripeMetadataNotRackTolerant
        expr: last_over_time(restripe_not_rack_tolerant_tablets[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} metadata tablets would not survive the loss of a rack. Add metadata servers in other racks."}
      - alert: RestripeRackDown
        expr: last_over_time(restripe_down_racks[5m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} racks are down. Run restripe status."}
      - alert: RestripeNodesDown
        expr: sum without (state) (last_over_time(restripe_nodes{state=~"down|lost"}[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes of cohort {{ $labels.cohort }} are down. Repair or remove them."}
      - alert: RestripeTabletsDegraded
        expr: last_over_time(restripe_degraded_tablets[5m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} metadata tablets lack a replica. Run restripe status."}
      - alert: RestripeRepairBlocked
        expr: last_over_time(restripe_repair_blocked_volumes[5m]) > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "The repair of {{ $value }} volumes is blocked. Run restripe status for the reason."}
      - alert: RestripeRepairSlow
        expr: last_over_time(restripe_repair_backlog_volumes[5m]) > 0
        for: 12h
        labels: {severity: warning}
        annotations: {summary: "Volumes have awaited repair for 12 hours. Consider a higher --repair-cap."}
      - alert: RestripeSpaceLow
        expr: last_over_time(restripe_free_bytes[5m]) / last_over_time(restripe_capacity_bytes[5m]) < 0.1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Cohort {{ $labels.cohort }} has less than 10% of free space."}
      - alert: RestripeMetadataSpaceLow
        expr: last_over_time(restripe_low_space_metadata_servers[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} metadata servers are low on disk space. Run restripe status for their names."}
      - alert: RestripeDiskUnwritable
        expr: last_over_time(restripe_unwritable_disks[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} disks refuse writes of {{ $labels.disk }}. Run restripe status for the nodes and the reason."}
      - alert: RestripeClockWrong
        expr: last_over_time(restripe_max_clock_skew_seconds[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A node's clock is wrong by {{ $value }} seconds. Run restripe status for its name."}
      - alert: RestripeWaveBlocked
        expr: last_over_time(restripe_wave_state{state="blocked"}[5m]) == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The wave is blocked. Run restripe convert status for the reason."}
      - alert: RestripeWaveStalled
        expr: last_over_time(restripe_wave_state{state="running"}[5m]) == 1 and ignoring (state) (changes(restripe_wave_converted_bytes[30m]) == 0 and last_over_time(restripe_wave_network_bytes_per_second[5m]) == 0)
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The wave is running but makes no progress."}
      - alert: RestripeChangeAdvised
        expr: last_over_time(restripe_cohort_change_advised[5m]) == 1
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
