# For `promtool test rules`: each alert fires for a sick instance, and none for a sound one.
rule_files: [../../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{instance="sound",job="pagefold"}', values: 1+0x90}
      - {series: 'up{instance="sick",job="pagefold"}', values: 0+0x90}
      - {series: 'pagefold_healthy{instance="sound"}', values: 1+0x90}
      - {series: 'pagefold_healthy{instance="sick"}', values: 0+0x90}
      - {series: 'pagefold_node_healthy{instance="sound"}', values: 1+0x90}
      - {series: 'pagefold_node_healthy{instance="sick"}', values: 0+0x90}
      - {series: 'pagefold_disk_free_bytes{instance="sound"}', values: 50+0x90}
      - {series: 'pagefold_disk_free_bytes{instance="sick"}', values: 4+0x90}
      - {series: 'pagefold_disk_size_bytes{instance="sound"}', values: 100+0x90}
      - {series: 'pagefold_disk_size_bytes{instance="sick"}', values: 100+0x90}
      - {series: 'pagefold_certificate_expiry_timestamp_seconds{instance="sound"}', values: 9000000+0x90}
      - {series: 'pagefold_certificate_expiry_timestamp_seconds{instance="sick"}', values: 90000+0x90}
      - {series: 'pagefold_damage_total{instance="sound"}', values: 3+0x90}
      - {series: 'pagefold_damage_total{instance="sick"}', values: 0+1x90}
      - {series: 'pagefold_recovery_lag_seconds{instance="sound"}', values: 10+0x90}
      - {series: 'pagefold_recovery_lag_seconds{instance="sick"}', values: 300+0x90}
      - {series: 'pagefold_backup_age_seconds{instance="sound"}', values: 100000+0x90}
      - {series: 'pagefold_backup_age_seconds{instance="sick"}', values: 100000+0x90}
      - {series: 'pagefold_overloaded_total{instance="sound"}', values: 0+1x90}
      - {series: 'pagefold_overloaded_total{instance="sick"}', values: 0+600x90}
      - {series: 'pagefold_request_seconds_bucket{instance="sound",request="commit",le="0.1"}', values: 0+100x90}
      - {series: 'pagefold_request_seconds_bucket{instance="sick",request="commit",le="0.1"}', values: 0+50x90}
      - {series: 'pagefold_request_seconds_bucket{instance="sound",request="commit",le="4"}', values: 0+100x90}
      - {series: 'pagefold_request_seconds_bucket{instance="sick",request="commit",le="4"}', values: 0+100x90}
      - {series: 'pagefold_request_seconds_bucket{instance="sound",request="commit",le="+Inf"}', values: 0+100x90}
      - {series: 'pagefold_request_seconds_bucket{instance="sick",request="commit",le="+Inf"}', values: 0+100x90}
      - {series: 'pagefold_commits_total{instance="sound"}', values: 0+6000x90}
      - {series: 'pagefold_commits_total{instance="sick"}', values: 0+6000x90}
      - {series: 'pagefold_conflicts_total{instance="sound"}', values: 0+100x90}
      - {series: 'pagefold_conflicts_total{instance="sick"}', values: 0+3000x90}
      - {series: 'pagefold_connection_fallbacks_total{instance="sound"}', values: 5+0x90}
      - {series: 'pagefold_connection_fallbacks_total{instance="sick"}', values: 0+5x90}
      - {series: 'pagefold_lock_age_seconds{instance="sound"}', values: 0+60x90}
      - {series: 'pagefold_lock_age_seconds{instance="sick"}', values: 0+60x90}
      - {series: 'pagefold_lock_waiters{instance="sound"}', values: 0+0x90}
      - {series: 'pagefold_lock_waiters{instance="sick"}', values: 3+0x90}
      - {series: 'pagefold_pack_store_free_bytes{instance="sound"}', values: 50+0x90}
      - {series: 'pagefold_pack_store_free_bytes{instance="sick"}', values: 4+0x90}
      - {series: 'pagefold_pack_store_size_bytes{instance="sound"}', values: 100+0x90}
      - {series: 'pagefold_pack_store_size_bytes{instance="sick"}', values: 100+0x90}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 80m
        exp_samples: [{labels: "{}", value: 14}]
      - expr: ALERTS{instance="sound"}
        eval_time: 80m
        exp_samples: []
