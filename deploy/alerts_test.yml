# Run with: promtool test rules deploy/alerts_test.yml
rule_files:
  - alerts.yml
evaluation_interval: 1m
tests:
  - name: the quorum margin warns before the quorum is lost
    interval: 1m
    input_series:
      - {series: 'bulrush_quorum_margin_ratio{instance="a"}', values: 0.25x4 0.05x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
    alert_rule_test:
      - eval_time: 8m
        alertname: BulrushQuorumMarginLow
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Reachable weight is 5% of the total above a quorum. Below 0, finality stops."}
  - name: rules that join two series match by instance
    interval: 1m
    input_series:
      - {series: 'bulrush_seconds_since_final{instance="stalled"}', values: 0+60x40}
      - {series: 'bulrush_state{instance="stalled",state="catching_up"}', values: 0x40}
      - {series: 'bulrush_seconds_since_final{instance="behind"}', values: 0+60x40}
      - {series: 'bulrush_state{instance="behind",state="catching_up"}', values: 1x40}
      - {series: 'bulrush_state{instance="observer",state="observing"}', values: 1x40}
      - {series: 'bulrush_info{instance="observer",is_validator="false"}', values: 1x40}
      - {series: 'bulrush_state{instance="validator",state="observing"}', values: 1x40}
      - {series: 'bulrush_info{instance="validator",is_validator="true"}', values: 1x40}
      - {series: 'bulrush_state{instance="standby",state="observing"}', values: 1x40}
      - {series: 'bulrush_info{instance="standby",is_validator="true"}', values: 1x40}
      - {series: 'bulrush_signing_role{instance="standby",role="standby"}', values: 1x40}
      - {series: 'bulrush_p2p_duplicate_key{instance="standby"}', values: 1x40}
      - {series: 'bulrush_weight{instance="attacked",kind="faulty"}', values: 70x40}
      - {series: 'bulrush_weight{instance="attacked",kind="total"}', values: 300x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="BulrushFinalityStalled",instance="stalled"}', value: 1}
          - {labels: '{alertname="BulrushCatchUpSlow",instance="behind"}', value: 1}
          - {labels: '{alertname="BulrushValidatorNotVoting",instance="validator"}', value: 1}
          - {labels: '{alertname="BulrushDuplicateKey",instance="standby"}', value: 1}
          - {labels: '{alertname="BulrushFaultyWeightHigh",instance="attacked"}', value: 1}
  - name: the API alerts ignore a short burst
    interval: 1m
    input_series:
      - {series: 'bulrush_api_waiting_calls{instance="loaded",class="bulk"}', values: 16x20}
      - {series: 'bulrush_api_limit_hits_total{instance="loaded",limit="open_calls"}', values: 0+60x20}
      - {series: 'bulrush_dropped_log_lines_total{instance="loaded"}', values: 0+1x20}
      - {series: 'bulrush_api_waiting_calls{instance="burst",class="bulk"}', values: 0x12 900 0x7}
      - {series: 'bulrush_api_limit_hits_total{instance="burst",limit="open_calls"}', values: 0x12 900x8}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="BulrushAPIBusy",instance="loaded"}', value: 1}
          - {labels: '{alertname="BulrushAPILimitReached",instance="loaded"}', value: 1}
          - {labels: '{alertname="BulrushLogLinesDropped",instance="loaded"}', value: 1}
  - name: only a catch-up that advances excuses a stall
    interval: 15s
    input_series:
      - {series: 'bulrush_seconds_since_final{instance="stuck"}', values: 0+15x10}
      - {series: 'bulrush_state{instance="stuck",state="catching_up"}', values: 1x10}
      - {series: 'bulrush_executed_height{instance="stuck"}', values: 7x10}
      - {series: 'bulrush_catch_up_restored_chunks{instance="stuck"}', values: 0x10}
      - {series: 'bulrush_seconds_since_final{instance="executing"}', values: 0+15x10}
      - {series: 'bulrush_state{instance="executing",state="catching_up"}', values: 1x10}
      - {series: 'bulrush_executed_height{instance="executing"}', values: 7+100x10}
      - {series: 'bulrush_catch_up_restored_chunks{instance="executing"}', values: 0x10}
      - {series: 'bulrush_seconds_since_final{instance="restoring"}', values: 0+15x10}
      - {series: 'bulrush_state{instance="restoring",state="catching_up"}', values: 1x10}
      - {series: 'bulrush_executed_height{instance="restoring"}', values: 7x10}
      - {series: 'bulrush_catch_up_restored_chunks{instance="restoring"}', values: 0+5x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="BulrushFinalityStalled",instance="stuck"}', value: 1}
