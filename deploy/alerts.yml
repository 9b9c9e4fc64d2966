# Alerts for Prometheus. docs/monitoring.md says what to scrape, under the job name `pagefold`.
groups:
  - name: pagefold
    rules:
      - alert: PagefoldTargetDown
        expr: up{job="pagefold"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gives no metrics. Run `pagefold status`."
      - alert: PagefoldServerUnfit
        expr: pagefold_healthy == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot own databases. Its /readyz says why."
      - alert: PagefoldNodeUnwell
        expr: pagefold_node_healthy == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} {{ $labels.node }} is down or has not caught up. Run `pagefold status`."
      - alert: PagefoldDiskNearlyFull
        expr: pagefold_disk_free_bytes / pagefold_disk_size_bytes < 0.05
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.node }} has {{ $value | humanizePercentage }} free."
      - alert: PagefoldPackStoreNearlyFull
        expr: min(pagefold_pack_store_free_bytes / pagefold_pack_store_size_bytes) < 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A cell has {{ $value | humanizePercentage }} free. `pagefold status` says which."
      - alert: PagefoldCertificateExpiring
        expr: pagefold_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends in {{ $value | humanizeDuration }}."
      - alert: PagefoldDamage
        expr: increase(pagefold_damage_total[15m]) > 0 or pagefold_set_aside > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has met damaged data. Its log names it. See docs/repairs.md."
      - alert: PagefoldClocksDisagree
        expr: increase(pagefold_clock_disagreements_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A writer's clock disagrees with that of {{ $labels.instance }}. Its log names the writer. See docs/history.md."
      - alert: PagefoldTimesDisputed
        expr: increase(pagefold_clock_disputes_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} or its writer has a wrong clock, and at= refuses the times between. See docs/history.md."
      - alert: PagefoldCommitsNotInPacks
        expr: pagefold_recovery_lag_seconds > 60
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A recovery would lose {{ $value | humanizeDuration }} of the commits of {{ $labels.instance }}. Check the pack store."
      - alert: PagefoldBackupOld
        expr: min(pagefold_backup_age_seconds) > 26 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The last complete backup began {{ $value | humanizeDuration }} ago."
      - alert: PagefoldOverloaded
        expr: rate(pagefold_overloaded_total[5m]) > 1 or pagefold_wants_relief == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has more work than it can do. Run `pagefold top`."
      - alert: PagefoldCommitsSlow
        expr: histogram_quantile(0.99, rate(pagefold_request_seconds_bucket{request="commit"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A hundredth of the commits on {{ $labels.instance }} take over a second. Look at pagefold_stage_seconds."
      - alert: PagefoldManyAborts
        expr: rate(pagefold_conflicts_total[5m]) > 1 + 0.1 * rate(pagefold_commits_total[5m])
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Many transactions of {{ $labels.database }} lose. Run `pagefold hot`."
      - alert: PagefoldLockIsHeld
        expr: pagefold_lock_age_seconds > 30 and max_over_time(pagefold_lock_waiters[2m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "One transaction has kept the writers of {{ $labels.database }} waiting for long. Run `pagefold locks`."
      - alert: PagefoldConnectionsFallBack
        expr: rate(pagefold_connection_fallbacks_total[15m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Connections to {{ $labels.database }} are validated by pages, because of {{ $labels.cause }}. Run `pagefold hot`."
