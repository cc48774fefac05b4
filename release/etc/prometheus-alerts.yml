# Alert rules for Prometheus. They assume one scrape job, named driftwood, with every node as a target.
groups:
  - name: driftwood
    rules:
      - alert: DriftwoodNodeDown
        expr: up{job="driftwood"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. After cluster.lost_after, its replicas are made again elsewhere."

      - alert: DriftwoodRequestsFailing
        expr: >
          sum(rate(driftwood_http_requests_seconds_count{status=~"500|503|504", operation!="health"}[5m]))
            / sum(rate(driftwood_http_requests_seconds_count{operation!="health"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests fail. Look for shards without a majority: driftwood status."

      - alert: DriftwoodRefusingWork
        expr: >
          sum(rate(driftwood_http_requests_seconds_count{status="429"}[5m]))
            / sum(rate(driftwood_http_requests_seconds_count{operation=~"invoke|output"}[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of invocations are refused as overload. Add nodes."

      - alert: DriftwoodInvocationsSlow
        expr: >
          histogram_quantile(0.99,
            sum by (le) (rate(driftwood_http_requests_seconds_bucket{operation="invoke", status="200"}[5m]))) > 3
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One invocation in a hundred waits more than 3 s. Compare driftwood_function_backlog_seconds across nodes."

      - alert: DriftwoodDiskFilling
        expr: driftwood_disk_free_bytes / driftwood_disk_size_bytes <= 0.2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.path }} on {{ $labels.instance }} is at least 80% full. Add storage while there is room to repair a lost node."

      - alert: DriftwoodCertificateExpiring
        expr: driftwood_tls_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days. Make a new one with driftwood certs."

      - alert: DriftwoodDiskLow
        expr: driftwood_consensus_disk_low == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has only its disk reserve left. Delete objects, or add storage nodes."

      - alert: DriftwoodDiskFull
        expr: driftwood_consensus_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no room for writes. Free some, or drain it."

      - alert: DriftwoodNodeNotVouchedFor
        expr: driftwood_consensus_vouched == 0 and driftwood_map_epoch > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not vote, because its witnesses do not vouch for its disk. driftwood status names them, and driftwood trust ends the wait."

      - alert: DriftwoodCatalogUnreachable
        expr: driftwood_catalog_unreachable == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches too few nodes to check keys and functions, and refuses them. Look for a partition."

      - alert: DriftwoodTriggerBehind
        expr: max by (trigger) (driftwood_trigger_backlog_age_seconds) > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The trigger {{ $labels.trigger }} is over ten minutes behind. See whether `driftwood trigger list` says that it is stalled."

      - alert: DriftwoodTriggerFailing
        expr: sum by (trigger) (driftwood_trigger_failures) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The trigger {{ $labels.trigger }} has failures. List them with `driftwood trigger failures`, and retry or discard them."

      - alert: DriftwoodFunctionsOnSlowEngine
        expr: driftwood_modules_fallback > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks native code for some functions, which are several times slower there. See `driftwood status`."

      - alert: DriftwoodReplicaLagging
        expr: driftwood_consensus_lag_entries > 1000
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A follower of {{ $labels.instance }} is {{ $value }} entries behind. Look for a slow or full disk."

      - alert: DriftwoodRepairStuck
        expr: driftwood_store_wanted_files > 0 and rate(driftwood_store_repaired_files_total[15m]) == 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks files and is fetching none, so some objects have fewer than three copies."

      - alert: DriftwoodDiskFailed
        expr: driftwood_store_failed_disks > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A disk of {{ $labels.instance }} is out of service. Its log says which."

      - alert: DriftwoodDiskDamagingFiles
        expr: increase(driftwood_store_damaged_files_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Files on {{ $labels.instance }} failed their checksums. They are repaired, but check the disk."
