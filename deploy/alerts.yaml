groups:
  - name: reprise
    rules:
      - alert: RepriseDown
        expr: max(up{job="reprise"}) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No node answers. Run reprise nodes.
      - alert: RepriseNotCommitting
        # A command, such as a step back, may make a pipeline that is at rest "ending" for a moment.
        expr: >
          (time() - reprise_started_timestamp_seconds > 3 * reprise_epoch_interval_seconds + 60
          unless time() - reprise_last_commit_timestamp_seconds <= 3 * reprise_epoch_interval_seconds + 60)
          and on (pipeline) reprise_pipeline_state{state=~"starting|running|restarting|ending"}
          unless on (pipeline) last_over_time(reprise_pipeline_state{state=~"stopped|finished|cancelled"}[1m])
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.pipeline }} has stopped committing. Run reprise status {{ $labels.pipeline }}."
      - alert: RepriseCannotRun
        expr: reprise_pipeline_state{state="broken"}
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.pipeline }} can't run. Run reprise status {{ $labels.pipeline }}."
      - alert: RepriseCrashLoop
        expr: increase(reprise_failed_attempts_total[5m]) > 5
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.pipeline }} keeps failing. Run reprise status {{ $labels.pipeline }}."
      - alert: RepriseOutputStuck
        expr: reprise_overdue_epochs > 3 and reprise_output_age_seconds > reprise_epoch_interval_seconds
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.pipeline }} can't publish its output."
      - alert: RepriseOutputStale
        # A pipeline that is catching up, as after a planned stop, does not page.
        expr: >
          reprise_output_age_seconds > 3 * reprise_epoch_interval_seconds + 300
          and deriv(reprise_output_age_seconds[5m]) >= 0
          and time() - reprise_started_timestamp_seconds > 1800
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The output of {{ $labels.pipeline }} is minutes old, and is getting no fresher. Run reprise status {{ $labels.pipeline }}."
      - alert: RepriseWatermarkStalled
        expr: >
          changes(reprise_operator_watermark_timestamp_seconds[10m]) == 0
          and increase(reprise_operator_events_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.operator }} in {{ $labels.pipeline }} gets records, but its watermark stands still, so no window closes. The console shows what holds it."
      - alert: RepriseLateRecords
        expr: increase(reprise_late_records_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.pipeline }} has left late records out of its windows. Run reprise status {{ $labels.pipeline }}."
      - alert: RepriseLagging
        expr: reprise_behind_for_seconds > 600
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.pipeline }} has been behind its input for ten minutes. The console shows its bottleneck."
      - alert: RepriseDiskFilling
        # Merges make a snapshot swing, so this goes by its peaks.
        expr: max_over_time(reprise_state_disk_ratio[30m]) >= 0.7
        labels: {severity: ticket}
        annotations:
          summary: "State is outgrowing the disk of a node that runs {{ $labels.pipeline }}. Raise --disk, or add nodes. reprise status {{ $labels.pipeline }} names the node."
      - alert: RepriseSickNode
        expr: reprise_sick_nodes > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A node is sick, and takes no work. Run reprise nodes."
      - alert: RepriseNotRecording
        expr: delta(reprise_gap_epochs[15m]) > 3 or avg_over_time(reprise_shed_operators[15m]) > 0.5
        labels: {severity: ticket}
        annotations:
          summary: "An incident in {{ $labels.pipeline }} might not replay. Run reprise captures {{ $labels.pipeline }}."
      - alert: RepriseWouldNotReplay
        expr: reprise_diverging_operators > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.pipeline }} has code that does not replay. Run reprise status {{ $labels.pipeline }}."
      - alert: RepriseProblem
        # It also shows what waits for an answer while the pipeline goes on, such as a kept file.
        expr: reprise_pipeline_problem == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.pipeline }} has a lasting problem or question. Run reprise status {{ $labels.pipeline }}."
