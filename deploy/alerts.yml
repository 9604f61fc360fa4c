# Prometheus alert rules. docs/operations.md says how to respond.
groups:
  - name: bulrush
    rules:
      - alert: BulrushNodeDown
        expr: up{job="bulrush"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus cannot scrape the node."
      - alert: BulrushHalted
        expr: bulrush_state{state="halted"} == 1
        labels: {severity: critical}
        annotations:
          summary: "The node has halted. `bulrush status` gives the cause; read it before any restart."
      - alert: BulrushDuplicateKey
        expr: bulrush_p2p_duplicate_key == 1
        labels: {severity: warning}
        annotations:
          summary: "A second process runs with this validator's key. Unless it is your standby, the key has leaked."
      - alert: BulrushUpgradeRequired
        expr: bulrush_state{state="upgrade_required"} == 1
        labels: {severity: critical}
        annotations:
          summary: "The chain has activated rules that this release lacks. Install a later one."
      - alert: BulrushNoQuorum
        expr: bulrush_state{state="no_quorum"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The node reaches too little weight to finalize. `bulrush peers` shows who is missing."
      - alert: BulrushQuorumMarginLow
        expr: bulrush_quorum_margin_ratio < 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Reachable weight is {{ $value | humanizePercentage }} of the total above a quorum. Below 0, finality stops."
      - alert: BulrushFinalityStalled
        expr: bulrush_seconds_since_final > 60 unless on (instance) (bulrush_state{state="catching_up"} == 1
          unless on (instance) changes(bulrush_executed_height[1m]) + changes(bulrush_catch_up_restored_chunks[1m]) == 0)
        labels: {severity: critical}
        annotations:
          summary: "No block has become final for {{ $value | humanizeDuration }}."
      - alert: BulrushCatchUpSlow
        expr: bulrush_state{state="catching_up"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The node has been catching up for 10 minutes."
      - alert: BulrushValidatorNotVoting
        expr: bulrush_state{state="observing"} == 1 and on (instance) bulrush_info{is_validator="true"} unless on (instance) bulrush_signing_role{role="standby"} == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The validator follows the chain but does not vote. `bulrush status` gives the cause."
      - alert: BulrushNewEquivocator
        expr: delta(bulrush_equivocators[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The node has recorded an equivocation. `bulrush evidence` names the validator."
      - alert: BulrushFaultyWeightHigh
        expr: bulrush_weight{kind="faulty"} / ignoring (kind) bulrush_weight{kind="total"} > 0.2
        labels: {severity: critical}
        annotations:
          summary: "Equivocators hold {{ $value | humanizePercentage }} of the weight. Finality holds only at higher thresholds."
      - alert: BulrushOverloaded
        expr: rate(bulrush_submission_refusals_total{reason="overloaded"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node refuses {{ $value | humanize }} transfers a second as overloaded."
      - alert: BulrushAPIBusy
        expr: avg_over_time(bulrush_api_waiting_calls[5m]) > 4
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} {{ $labels.class }} calls wait for the API's CPU budget on average."
      - alert: BulrushAPILimitReached
        expr: rate(bulrush_api_limit_hits_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The API evicts or refuses clients at its limit of {{ $labels.limit }}."
      - alert: BulrushLogLinesDropped
        expr: increase(bulrush_dropped_log_lines_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The reader of the node's standard error is blocked or has exited."
      - alert: BulrushFsyncSlow
        expr: rate(bulrush_stage_seconds_sum{stage="fsync"}[5m]) / rate(bulrush_stage_seconds_count{stage="fsync"}[5m]) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An fsync takes {{ $value | humanizeDuration }} on average, which delays every unit of this validator."
      - alert: BulrushIndexErrors
        expr: increase(bulrush_index_errors_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Reads or writes of the {{ $labels.index }} index fail. Check the disk."
      - alert: BulrushBlockFileDamaged
        expr: bulrush_block_file_repairs_total > 0
        labels: {severity: warning}
        annotations:
          summary: "The node has found damaged block files since it started, and kept their intact blocks. Check the disk."
      - alert: BulrushArchiveGap
        expr: bulrush_archive_missing_blocks > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The archive lacks {{ $value }} blocks. Its log names the heights."
      - alert: BulrushArchiveStates
        expr: bulrush_archive_missing_states > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The archive lacks the account states of {{ $value }} blocks, so past balances and statements can fail there. It rebuilds them."
      - alert: BulrushDiskLow
        expr: bulrush_disk_available_bytes < 2 * 1024 ^ 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The file system of the data directory has {{ $value | humanize1024 }}B left. A node stops when a write fails."
      - alert: BulrushRestarting
        expr: changes(process_start_time_seconds{job="bulrush"}[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "The node has restarted {{ $value }} times in 30 minutes."
