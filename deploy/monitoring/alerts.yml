# Alerts for Prometheus. They take each job for one cluster, with its nodes and gateways.
groups:
  - name: lethe
    rules:
      - alert: LetheProcessDown
        expr: up{job=~"lethe.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node or gateway does not answer scrapes.
          description: Restart it. A node's replicas are rebuilt elsewhere after --replace-after.
      - alert: LetheNodeStalled
        expr: lethe_node_responsive == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A node's process runs, but does no work.
          description: Look at its disk and its log.
      - alert: LetheNoControlLeader
        expr: count by (job) (lethe_node_responsive) unless count by (job) (lethe_cluster_floor)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node reports that it leads the control group.
          description: Running processes go on, but new ones get no lease. Run lethe node status.
      - alert: LetheShardWithoutLeader
        expr: max by (job) (lethe_cluster_shards{state="leaderless"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some owners cannot be read or written.
          description: Bring back most of the nodes of each shard that lethe status names.
      - alert: LetheShardsExposed
        expr: max by (job) (lethe_cluster_exposed_shards) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Some shards have a replica that is not current, so one more fault would stop them.
          description: lethe status names the node that is down or behind. Stop no other until then.
      - alert: LetheNodeSlow
        expr: avg_over_time(lethe_node_slow[5m]) > 0.25
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node's disk, processor or network is much slower than its peers', and it gives up its shards.
          description: The label resource says which. Repair the machine, or drain the node.
      - alert: LetheNodeBehind
        expr: lethe_node_shards_behind > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node does not catch up with its leaders, and imports and re-keys wait for it.
          description: Give it more processor time or a faster disk, or drain it.
      - alert: LetheReplicaLagging
        expr: lethe_node_replica_lag_entries > 5000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A follower of a group that this node leads is far behind.
          description: Find it with lethe node status, and look at its disk and network.
      - alert: LetheReplicaRejoining
        expr: lethe_node_replicas{state="rejoining"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A restarted node's replicas do not vote yet.
          description: lethe node status shows which voters they wait for.
      - alert: LetheClockOffset
        expr: abs(lethe_node_clock_offset_seconds) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A machine's clock is off by half of what the promises allow.
          description: Repair its time synchronization.
      - alert: LetheNoAgreedTime
        expr: lethe_node_clock_agreed == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A node serves nothing, because no majority of its peers agree on the time, or their clocks have stepped.
          description: Check their clocks, and that it can reach them. `lethe node status` names the cause.
      - alert: LetheDiskFilling
        expr: lethe_node_disk_spare_bytes < 2^30 or predict_linear(lethe_node_disk_spare_bytes[6h], 86400) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A node's disk has under 1 GiB to spare, or will be full within a day.
          description: Enlarge the disk, add nodes, or erase records.
      - alert: LetheDiskFull
        expr: min_over_time(lethe_node_disk_spare_bytes[1m]) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A node's disk has room only for erases and purges.
          description: Re-keys and moves to it wait. Puts are refused once a second replica is full or down; until then this node may fill up and stop. Enlarge the disk, or erase records.
      - alert: LetheExpiryLag
        expr: lethe_node_expiry_lag_seconds > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Dead rows are not deleted as fast as they come.
          description: No read returns them, but their purge waits. Add nodes if this lasts.
      - alert: LethePurgeLate
        expr: lethe_node_purge_age_seconds / lethe_node_purge_within_seconds > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node's purge pass is late.
          description: Look at its disk's speed and free space.
      - alert: LethePurgeOverdue
        expr: max by (job) (lethe_cluster_purge_lag_seconds) > min by (job) (lethe_node_purge_within_seconds)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Erased bytes may be on a disk past --purge-within.
          description: Bring back the node that has not confirmed, or destroy its disk and run lethe node declare-destroyed.
      - alert: LetheEvidenceLag
        expr: lethe_node_evidence_lag_seconds > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Erases are not acknowledged, because the backup target does not take their evidence.
          description: lethe backup status shows the cause.
      - alert: LetheBackupTargetFails
        expr: max by (job) (lethe_cluster_backup_failing) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The backup target is away, or fails. A restore may lack the writes since, and erases may not be acknowledged.
          description: lethe backup status shows the cause.
      - alert: LetheBackupLate
        expr: max by (job) (lethe_cluster_backup_age_seconds / lethe_cluster_backup_interval_seconds) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No backup has been completed for two intervals.
          description: lethe backup status shows what it waits for.
      - alert: LetheRaiseHeldUp
        expr: max by (job, fleet) (lethe_cluster_holdouts) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Old processes hold up a raise of the floor.
          description: lethe status names them. Upgrade or stop them, evict them, or withdraw the raise.
      - alert: LetheFencedRequests
        expr: sum by (job) (rate(lethe_node_requests_total{code="below_floor"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A process below the floor is still running, and gets only errors.
          description: Upgrade or stop it.
      - alert: LetheOverloaded
        expr: >
          sum by (job, instance) (rate(lethe_node_requests_total{code="overloaded"}[5m]))
          / sum by (job, instance) (rate(lethe_node_requests_total[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A node sheds more than 1% of its requests.
          description: Add nodes, or slow the owner that is too busy.
      - alert: LetheSlowReads
        expr: histogram_quantile(0.99, sum by (job, le) (rate(lethe_node_request_seconds_bucket{kind="read"}[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The 99th percentile of reads is above 50 ms at the nodes.
          description: Look for a slow disk, too little --memory-mb, or searches of very large owners.
      - alert: LetheSlowWrites
        expr: histogram_quantile(0.99, sum by (job, le) (rate(lethe_node_request_seconds_bucket{kind="write"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The 99th percentile of writes and erases is above 1 s at the nodes.
          description: Look for a slow disk, or a slow backup target.
      - alert: LetheGatewayErrors
        expr: >
          sum by (job, instance) (rate(lethe_gateway_requests_total{code=~"unavailable|outcome_unknown|overloaded"}[5m]))
          / sum by (job, instance) (rate(lethe_gateway_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A gateway fails more than 1% of its requests.
          description: Run lethe status, and check that the gateway reaches every node.
      - alert: LetheCertificateExpires
        expr: lethe_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: A process's certificate expires within 21 days, and no new connection succeeds after that.
          description: Run lethe certs again, and copy its files over each process's. None needs a restart.
      - alert: LetheCertificateFilesRefused
        expr: lethe_certificate_files_refused == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A process cannot use its new certificate files, and goes on with the former ones.
          description: Its log says why. Mend the files before it restarts.
