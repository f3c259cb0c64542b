# Prometheus alerting rules for Crossflow. Adjust each "for" to the length of your gaps between contacts.
# They work on the nodes' own /metrics and on a ground node's /metrics/fleet (docs/operations.md).
# Start the name of each scrape job with "crossflow".
groups:
  - name: crossflow
    rules:
      - alert: CrossflowScrapeFails
        expr: up{job=~"crossflow.*"} == 0
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} does not answer, so the alerts on its metrics cannot fire." }
      - alert: CrossflowComponentFault
        expr: crossflow_component_faults > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has a fault in {{ $labels.component }}. See crossflow status." }
      - alert: CrossflowStoreDown
        expr: crossflow_receiver_is_store_down == 1
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} cannot write to the delivery store." }
      - alert: CrossflowFileUndeliverable
        expr: crossflow_sender_undeliverable_transfers > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} holds a damaged or conflicting file. See crossflow status." }
      - alert: CrossflowFilesMissing
        expr: crossflow_tenant_missing_files > 0
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "A spool has lost files of {{ $labels.tenant }}. See crossflow fleet transfers --state missing." }
      - alert: CrossflowFileWaitsLong
        expr: crossflow_tenant_oldest_unsent_age_seconds > 6 * 3600
        labels: { severity: warning }
        annotations: { summary: "A file of {{ $labels.tenant }} has waited for over 6 hours. See crossflow fleet transfers." }
      - alert: CrossflowSpoolNearlyFull
        expr: crossflow_spool_used_bytes / crossflow_spool_capacity_bytes > 0.8
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The spool of {{ $labels.instance }} is over 80% full." }
      - alert: CrossflowFilesRefused
        expr: >
          increase(crossflow_intake_refused_files_total[15m])
          + increase(crossflow_intake_watch_rejected_entries_total[15m]) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has refused files. Its log gives the reasons." }
      - alert: CrossflowWatchBlocked
        expr: crossflow_intake_watch_blocked_entries > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has watched files that it cannot send. See crossflow status." }
      - alert: CrossflowNoPath
        expr: crossflow_node_has_path == 0 and crossflow_sender_open_transfers > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has files but no path to the ground." }
      - alert: CrossflowTelemetryStale
        expr: crossflow_telemetry_is_stale == 1
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "The ground no longer hears from {{ $labels.instance }}. See crossflow fleet status." }
      - alert: CrossflowHandshakesFail
        expr: increase(crossflow_link_handshakes_failed_total[10m]) > 10 and crossflow_link_is_up == 0
        labels: { severity: warning }
        annotations: { summary: "Port {{ $labels.port }} of {{ $labels.instance }} cannot complete a handshake." }
      - alert: CrossflowMtuMismatch
        expr: increase(crossflow_link_mtu_mismatches_total[10m]) > 10
        labels: { severity: warning }
        annotations: { summary: "The peer at port {{ $labels.port }} of {{ $labels.instance }} has another mtu." }
      - alert: CrossflowLinkLossHigh
        expr: rate(crossflow_link_lost_packets_total[5m]) / rate(crossflow_link_sent_packets_total[5m]) > 0.25
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "Port {{ $labels.port }} of {{ $labels.instance }} loses over 25% of its packets." }
      - alert: CrossflowEventLoopLate
        expr: rate(crossflow_loop_late_steps_total[5m]) / rate(crossflow_loop_timed_steps_total[5m]) > 0.2
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} lacks CPU time." }
