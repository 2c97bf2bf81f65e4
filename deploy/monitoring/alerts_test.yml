# promtool test rules alerts_test.yml
# One cluster is just short of every alert, and the other is past them all.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="lethe-well"}', values: 1x30}
      - {series: 'lethe_node_responsive{job="lethe-well"}', values: 1x30}
      - {series: 'lethe_cluster_shards{job="lethe-well", state="leaderless"}', values: 0x30}
      - {series: 'lethe_cluster_shards{job="lethe-well", state="settled"}', values: 12x30}
      - {series: 'lethe_node_replica_lag_entries{job="lethe-well"}', values: 4000x30}
      - {series: 'lethe_node_replicas{job="lethe-well", state="rejoining"}', values: 0x30}
      - {series: 'lethe_node_replicas{job="lethe-well", state="leading"}', values: 4x30}
      - {series: 'lethe_node_clock_offset_seconds{job="lethe-well"}', values: 0.2x30}
      - {series: 'lethe_node_clock_agreed{job="lethe-well"}', values: 1x30}
      - {series: 'lethe_node_expiry_lag_seconds{job="lethe-well"}', values: 600x30}
      - {series: 'lethe_node_purge_within_seconds{job="lethe-well"}', values: 86400x30}
      - {series: 'lethe_node_purge_age_seconds{job="lethe-well"}', values: 60000x30}
      - {series: 'lethe_cluster_purge_lag_seconds{job="lethe-well"}', values: 80000x30}
      - {series: 'lethe_node_evidence_lag_seconds{job="lethe-well"}', values: 1x30}
      - {series: 'lethe_cluster_backup_interval_seconds{job="lethe-well"}', values: 86400x30}
      - {series: 'lethe_cluster_backup_age_seconds{job="lethe-well"}', values: 100000x30}
      - {series: 'lethe_cluster_holdouts{job="lethe-well", fleet="app"}', values: 0x10 3x10 0x10}
      - {series: 'lethe_node_requests_total{job="lethe-well", code="ok"}', values: 0+1000x30}
      - {series: 'lethe_node_requests_total{job="lethe-well", code="below_floor"}', values: 0x14 9x16}
      - {series: 'lethe_node_requests_total{job="lethe-well", code="overloaded"}', values: 0+5x30}
      - {series: 'lethe_gateway_requests_total{job="lethe-well", code="not_found"}', values: 0+1000x30}
      - {series: 'lethe_gateway_requests_total{job="lethe-well", code="unavailable"}', values: 0+5x30}
      - {series: 'lethe_node_request_seconds_bucket{job="lethe-well", kind="read", le="0.032"}', values: 0+995x30}
      - {series: 'lethe_node_request_seconds_bucket{job="lethe-well", kind="read", le="0.064"}', values: 0+1000x30}
      - {series: 'lethe_node_request_seconds_bucket{job="lethe-well", kind="read", le="+Inf"}', values: 0+1000x30}
      - {series: 'lethe_node_request_seconds_bucket{job="lethe-well", kind="write", le="0.512"}', values: 0+995x30}
      - {series: 'lethe_node_request_seconds_bucket{job="lethe-well", kind="write", le="1.024"}', values: 0+1000x30}
      - {series: 'lethe_node_request_seconds_bucket{job="lethe-well", kind="write", le="+Inf"}', values: 0+1000x30}
      - {series: 'lethe_cluster_floor{job="lethe-well"}', values: 1x30}

      - {series: 'up{job="lethe-ill"}', values: 0x30}
      - {series: 'lethe_node_responsive{job="lethe-ill"}', values: 0x30}
      - {series: 'lethe_cluster_shards{job="lethe-ill", state="leaderless"}', values: 1x30}
      - {series: 'lethe_cluster_shards{job="lethe-ill", state="settled"}', values: 12x30}
      - {series: 'lethe_node_replica_lag_entries{job="lethe-ill"}', values: 6000x30}
      - {series: 'lethe_node_replicas{job="lethe-ill", state="rejoining"}', values: 1x30}
      - {series: 'lethe_node_replicas{job="lethe-ill", state="leading"}', values: 4x30}
      - {series: 'lethe_node_clock_offset_seconds{job="lethe-ill"}', values: -0.3x30}
      - {series: 'lethe_node_clock_agreed{job="lethe-ill"}', values: 0x30}
      - {series: 'lethe_node_expiry_lag_seconds{job="lethe-ill"}', values: 1000x30}
      - {series: 'lethe_node_purge_within_seconds{job="lethe-ill"}', values: 86400x30}
      - {series: 'lethe_node_purge_age_seconds{job="lethe-ill"}', values: 80000x30}
      - {series: 'lethe_cluster_purge_lag_seconds{job="lethe-ill"}', values: 90000x30}
      - {series: 'lethe_node_evidence_lag_seconds{job="lethe-ill"}', values: 20x30}
      - {series: 'lethe_cluster_backup_interval_seconds{job="lethe-ill"}', values: 86400x30}
      - {series: 'lethe_cluster_backup_age_seconds{job="lethe-ill"}', values: 200000x30}
      - {series: 'lethe_cluster_holdouts{job="lethe-ill", fleet="app"}', values: 3x30}
      - {series: 'lethe_node_requests_total{job="lethe-ill", code="ok"}', values: 0+1000x30}
      - {series: 'lethe_node_requests_total{job="lethe-ill", code="below_floor"}', values: 0+1x30}
      - {series: 'lethe_node_requests_total{job="lethe-ill", code="overloaded"}', values: 0+20x30}
      - {series: 'lethe_gateway_requests_total{job="lethe-ill", code="not_found"}', values: 0+1000x30}
      - {series: 'lethe_gateway_requests_total{job="lethe-ill", code="unavailable"}', values: 0+20x30}
      - {series: 'lethe_node_request_seconds_bucket{job="lethe-ill", kind="read", le="0.032"}', values: 0+500x30}
      - {series: 'lethe_node_request_seconds_bucket{job="lethe-ill", kind="read", le="0.064"}', values: 0+900x30}
      - {series: 'lethe_node_request_seconds_bucket{job="lethe-ill", kind="read", le="+Inf"}', values: 0+1000x30}
      - {series: 'lethe_node_request_seconds_bucket{job="lethe-ill", kind="write", le="0.512"}', values: 0+500x30}
      - {series: 'lethe_node_request_seconds_bucket{job="lethe-ill", kind="write", le="1.024"}', values: 0+900x30}
      - {series: 'lethe_node_request_seconds_bucket{job="lethe-ill", kind="write", le="+Inf"}', values: 0+1000x30}
    promql_expr_test:
      - expr: count by (job, alertname) (last_over_time(ALERTS{alertstate="firing"}[30m]))
        eval_time: 30m
        exp_samples:
          - {labels: '{job="lethe-ill", alertname="LetheProcessDown"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheNodeStalled"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheNoControlLeader"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheShardWithoutLeader"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheReplicaLagging"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheReplicaRejoining"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheClockOffset"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheNoAgreedTime"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheExpiryLag"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LethePurgeLate"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LethePurgeOverdue"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheEvidenceLag"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheBackupLate"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheRaiseHeldUp"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheFencedRequests"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheOverloaded"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheSlowReads"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheSlowWrites"}', value: 1}
          - {labels: '{job="lethe-ill", alertname="LetheGatewayErrors"}', value: 1}
