# Run with: promtool test rules alerts_test.yml
rule_files:
  - alerts.yml
evaluation_interval: 1m

tests:
  - name: a healthy cluster with a wave, a node in maintenance and client errors
    interval: 1m
    input_series:
      - {series: restripe_cluster_reachable, values: 1+0x800}
      - {series: restripe_min_fault_tolerance, values: 2+0x800}
      - {series: restripe_down_racks, values: 0+0x800}
      - {series: restripe_max_clock_skew_seconds, values: 60+0x5 0+0x795}
      - {series: restripe_low_space_metadata_servers, values: 1+0x5 0+0x795}
      - {series: 'restripe_nodes{cohort="a",state="down"}', values: 1+0x10 0+0x790}
      - {series: 'restripe_nodes{cohort="a",state="maintenance"}', values: 1+0x800}
      - {series: restripe_degraded_tablets, values: 1+0x10 0+0x790}
      - {series: restripe_repair_blocked_volumes, values: 0+0x800}
      - {series: restripe_repair_backlog_volumes, values: 9+0x100 0+0x700}
      - {series: 'restripe_free_bytes{cohort="a"}', values: 11+0x800}
      - {series: 'restripe_capacity_bytes{cohort="a"}', values: 100+0x800}
      - {series: 'restripe_wave_state{state="running"}', values: 1+0x800}
      - {series: 'restripe_wave_state{state="blocked"}', values: 0+0x800}
      - {series: restripe_wave_converted_bytes, values: 0+1x800}
      - {series: restripe_wave_network_bytes_per_second, values: 0+0x800}
      - {series: 'restripe_cohort_change_advised{cohort="a"}', values: 0+0x800}
      - {series: 'restripe_s3_read_latency_seconds_bucket{le="0.05"}', values: 0+995x800}
      - {series: 'restripe_s3_read_latency_seconds_bucket{le="0.1"}', values: 0+1000x800}
      - {series: 'restripe_s3_read_latency_seconds_bucket{le="+Inf"}', values: 0+1000x800}
      - {series: 'restripe_s3_requests_total{status="404"}', values: 0+500x800}
      - {series: 'restripe_s3_requests_total{status="501"}', values: 0+500x800}
      - {series: 'restripe_s3_requests_total{status="503"}', values: 0+5x800}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[13h])', eval_time: 13h, exp_samples: []}

  - name: a cluster with every problem
    interval: 1m
    input_series:
      - {series: restripe_cluster_reachable, values: 1+0x800}
      - {series: restripe_min_fault_tolerance, values: 0+0x800}
      - {series: restripe_down_racks, values: 1+0x800}
      - {series: 'restripe_nodes{cohort="a",state="down"}', values: 2+0x9 0+0x790}
      - {series: 'restripe_nodes{cohort="a",state="lost"}', values: 0+0x9 2+0x790}
      - {series: restripe_degraded_tablets, values: 1+0x800}
      - {series: restripe_repair_blocked_volumes, values: 3+0x800}
      - {series: restripe_repair_backlog_volumes, values: 9+0x800}
      - {series: 'restripe_free_bytes{cohort="a"}', values: 9+0x800}
      - {series: 'restripe_capacity_bytes{cohort="a"}', values: 100+0x800}
      - {series: 'restripe_wave_state{state="running"}', values: 1+0x800}
      - {series: restripe_wave_converted_bytes, values: 7+0x800}
      - {series: restripe_wave_network_bytes_per_second, values: 0+0x800}
      - {series: 'restripe_cohort_change_advised{cohort="a"}', values: 1+0x800}
      - {series: 'restripe_s3_read_latency_seconds_bucket{le="0.05"}', values: 0+980x800}
      - {series: 'restripe_s3_read_latency_seconds_bucket{le="0.1"}', values: 0+1000x800}
      - {series: 'restripe_s3_read_latency_seconds_bucket{le="+Inf"}', values: 0+1000x800}
      - {series: 'restripe_s3_requests_total{status="200"}', values: 0+980x800}
      - {series: restripe_max_clock_skew_seconds, values: 60+0x800}
      - {series: restripe_low_space_metadata_servers, values: 1+0x800}
      - {series: restripe_missing_master_keys, values: 1+0x800}
      - {series: 'restripe_s3_requests_total{status="aborted"}', values: 0+20x800}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13h
        exp_samples:
          - {labels: '{alertname="RestripeNoRedundancy"}', value: 1}
          - {labels: '{alertname="RestripeRackDown"}', value: 1}
          - {labels: '{alertname="RestripeNodesDown"}', value: 1}
          - {labels: '{alertname="RestripeTabletsDegraded"}', value: 1}
          - {labels: '{alertname="RestripeRepairBlocked"}', value: 1}
          - {labels: '{alertname="RestripeRepairSlow"}', value: 1}
          - {labels: '{alertname="RestripeSpaceLow"}', value: 1}
          - {labels: '{alertname="RestripeMetadataSpaceLow"}', value: 1}
          - {labels: '{alertname="RestripeClockWrong"}', value: 1}
          - {labels: '{alertname="RestripeMasterKeyMissing"}', value: 1}
          - {labels: '{alertname="RestripeWaveStalled"}', value: 1}
          - {labels: '{alertname="RestripeChangeAdvised"}', value: 1}
          - {labels: '{alertname="RestripeReadsSlow"}', value: 1}
          - {labels: '{alertname="RestripeRequestsFailing"}', value: 1}
    alert_rule_test:
      # The change from down to lost does not restart the alert's delay.
      - alertname: RestripeNodesDown
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, cohort: a}
            exp_annotations: {summary: 2 nodes of cohort a are down. Repair or remove them.}

  - name: data becomes unreadable, then the cluster unreachable, then the dashboard stops
    interval: 1m
    input_series:
      - {series: restripe_cluster_reachable, values: 1+0x14 0+0x9 stale}
      - {series: restripe_min_fault_tolerance, values: -1+0x14 stale}
      - {series: 'restripe_wave_state{state="blocked"}', values: 1+0x14 stale}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="RestripeDataUnreadable"}', value: 1}
          - {labels: '{alertname="RestripeWaveBlocked"}', value: 1}
      - {expr: *firing, eval_time: 20m, exp_samples: [{labels: '{alertname="RestripeUnreachable"}', value: 1}]}
      - {expr: *firing, eval_time: 35m, exp_samples: [{labels: '{alertname="RestripeNotScraped"}', value: 1}]}

  - name: an object tablet has no quorum, and neither data nor metadata is rack tolerant
    interval: 1m
    input_series:
      - {series: restripe_cluster_reachable, values: 1+0x20}
      - {series: restripe_cluster_outage, values: 1+0x20}
      - {series: restripe_min_fault_tolerance, values: -1+0x20}
      - {series: 'restripe_nodes{cohort="a",state="down"}', values: 4+0x20}
      - {series: restripe_not_rack_tolerant_bytes, values: 1+0x20}
      - {series: restripe_not_rack_tolerant_tablets, values: 1+0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="RestripeOutage"}', value: 1}
          - {labels: '{alertname="RestripeDataUnreadable"}', value: 1}
          - {labels: '{alertname="RestripeNodesDown"}', value: 1}
          - {labels: '{alertname="RestripeNotRackTolerant"}', value: 1}
          - {labels: '{alertname="RestripeMetadataNotRackTolerant"}', value: 1}

  - name: failed polls and scrapes neither delay nor resolve an alert
    interval: 1m
    input_series:
      - {series: restripe_cluster_reachable, values: 1+0x3 0 1+0x3 stale _ 1+0x3 0 1+0x3 0}
      - {series: 'restripe_nodes{cohort="a",state="down"}', values: &gaps 1+0x3 stale 1+0x3 stale _ 1+0x3 stale 1+0x3 stale}
      - {series: restripe_repair_blocked_volumes, values: *gaps}
      - {series: restripe_unavailable_tablets, values: *gaps}
      - {series: restripe_unreadable_bytes, values: *gaps}
      - {series: restripe_cluster_unknown, values: *gaps}
      - {series: 'restripe_unwritable_disks{disk="shards"}', values: *gaps}
      - {series: 'restripe_wave_state{state="blocked"}', values: *gaps}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="RestripeNodesDown"}', value: 1}
          - {labels: '{alertname="RestripeRepairBlocked"}', value: 1}
          - {labels: '{alertname="RestripeTabletUnavailable"}', value: 1}
          - {labels: '{alertname="RestripeDataUnreadable"}', value: 1}
          - {labels: '{alertname="RestripeStatusUnknown"}', value: 1}
          - {labels: '{alertname="RestripeDiskUnwritable"}', value: 1}
          - {labels: '{alertname="RestripeWaveBlocked"}', value: 1}

  - name: single successful polls do not hide an unreachable cluster
    interval: 1m
    input_series:
      - {series: restripe_cluster_reachable, values: 0 0 1 0 0 1 0 0 1 0 0 1}
    promql_expr_test:
      - {expr: *firing, eval_time: 11m, exp_samples: [{labels: '{alertname="RestripeUnreachable"}', value: 1}]}
