# promtool test rules deploy/alerts-test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: A pipeline pages if it can't end, but not for a moment of ending after a long stop
    interval: 15s
    input_series:
      - {series: 'reprise_started_timestamp_seconds{pipeline="p"}', values: 0+0x60}
      - {series: 'reprise_last_commit_timestamp_seconds{pipeline="p"}', values: 0+0x60}
      - {series: 'reprise_epoch_interval_seconds{pipeline="p"}', values: 1x60}
      - {series: 'reprise_pipeline_state{pipeline="p",state="stopped"}', values: 1x39 stale}
      - {series: 'reprise_pipeline_state{pipeline="p",state="ending"}', values: _x40 1x20}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 10m30s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="RepriseNotCommitting"})', eval_time: 11m, exp_samples: [{labels: "{}", value: 1}]}
  - name: State that nears the size of a disk raises a ticket, which outlasts a merge
    interval: 1m
    input_series:
      - {series: 'reprise_state_disk_ratio{pipeline="p"}', values: 0.6x9 0.75 0.55x50}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 9m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="RepriseDiskFilling"})', eval_time: 30m, exp_samples: [{labels: "{}", value: 1}]}
      - {expr: count(ALERTS), eval_time: 50m, exp_samples: []}
  - name: Late records raise a ticket for an hour
    interval: 1m
    input_series:
      - {series: 'reprise_late_records_total{pipeline="p"}', values: 0x9 40x80}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 9m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="RepriseLateRecords"})', eval_time: 30m, exp_samples: [{labels: "{}", value: 1}]}
      - {expr: count(ALERTS), eval_time: 80m, exp_samples: []}
  - name: A problem that lasts raises a ticket, though the pipeline commits
    interval: 1m
    input_series:
      - {series: 'reprise_pipeline_problem{pipeline="p"}', values: 1x9 0 1x30}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 20m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="RepriseProblem",alertstate="firing"})', eval_time: 27m, exp_samples: [{labels: "{}", value: 1}]}
