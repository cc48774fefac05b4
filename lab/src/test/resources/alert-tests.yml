# For `promtool test rules`. Its clock starts at 0.
rule_files: [../../../../release/etc/prometheus-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'driftwood_disk_size_bytes{instance="full", path="/a"}', values: 100+0x5}
      - {series: 'driftwood_disk_free_bytes{instance="full", path="/a"}', values: 20+0x5}
      - {series: 'driftwood_disk_size_bytes{instance="full", path="/b"}', values: 100+0x5}
      - {series: 'driftwood_disk_free_bytes{instance="full", path="/b"}', values: 21+0x5}
      - {series: 'driftwood_tls_expiry_timestamp_seconds{instance="in 13 days"}', values: 1123200+0x5}
      - {series: 'driftwood_tls_expiry_timestamp_seconds{instance="in 15 days"}', values: 1296000+0x5}
    promql_expr_test:
      - expr: count by (alertname, instance, path) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="DriftwoodDiskFilling", instance="full", path="/a"}', value: 1}
          - {labels: '{alertname="DriftwoodCertificateExpiring", instance="in 13 days"}', value: 1}
