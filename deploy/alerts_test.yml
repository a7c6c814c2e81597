# Each alert stays quiet while all is well, and fires when it is not: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a restart is no alarm, but staying down is
    interval: 1m
    input_series:
      - {series: 'up{job="tallyline"}', values: '1 0 0 1 0x9'}
    alert_rule_test:
      - {eval_time: 2m, alertname: NodeDown, exp_alerts: []}
      - eval_time: 8m
        alertname: NodeDown
        exp_alerts:
          - exp_labels: {severity: page, job: tallyline}
            exp_annotations:
              summary: The node is not running. If it stopped itself, its last log line says why.

  - name: one node stops following the other
    interval: 1m
    input_series:
      - {series: 'tallyline_certified_height{instance="a"}', values: '0+300x30'}
      - {series: 'tallyline_certified_height{instance="b"}', values: '0+299x10 2990x20'}
    alert_rule_test:
      - {eval_time: 10m, alertname: NodeBehind, exp_alerts: []}
      - eval_time: 20m
        alertname: NodeBehind
        exp_alerts:
          - exp_labels: {severity: warn, instance: b}
            exp_annotations:
              summary: The node is behind the committee, or is not voting, and so counts against f.

  - name: one peer down is no risk, but two are
    interval: 1m
    input_series:
      - {series: 'tallyline_peers', values: '5x5 4x5'}
      - {series: 'tallyline_quorum', values: '5x12'}
      - {series: 'tallyline_ready', values: '1x12'}
    alert_rule_test:
      - {eval_time: 5m, alertname: QuorumAtRisk, exp_alerts: []}
      - eval_time: 9m
        alertname: QuorumAtRisk
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: This node reaches no more than a quorum. One more failure stops all syncs.

  - name: heartbeats stop
    interval: 1m
    input_series:
      - {series: 'tallyline_certified_height', values: '0+6x5 30x9'}
      - {series: 'tallyline_ready', values: '1x15'}
    alert_rule_test:
      - {eval_time: 5m, alertname: NothingConfirmed, exp_alerts: []}
      - eval_time: 12m
        alertname: NothingConfirmed
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No block has been certified for minutes. Devices can pay, but cannot sync.

  - name: one false vote
    interval: 1m
    input_series:
      - {series: 'tallyline_lies_total{kind="vote"}', values: '0x5 1x5'}
    alert_rule_test:
      - {eval_time: 5m, alertname: DivergingOutcome, exp_alerts: []}
      - eval_time: 7m
        alertname: DivergingOutcome
        exp_alerts:
          - exp_labels: {severity: page, kind: vote}
            exp_annotations:
              summary: A peer has forged a vote, or voted for another outcome than the certified one.

  - name: syncs slow down
    interval: 1m
    input_series:
      - {series: 'tallyline_stage_seconds_bucket{stage="total",le="1"}', values: '0+100x15 1500x30'}
      - {series: 'tallyline_stage_seconds_bucket{stage="total",le="8"}', values: '0+100x45'}
      - {series: 'tallyline_stage_seconds_bucket{stage="total",le="+Inf"}', values: '0+100x45'}
    alert_rule_test:
      - {eval_time: 15m, alertname: SlowSyncs, exp_alerts: []}
      - eval_time: 35m
        alertname: SlowSyncs
        exp_alerts:
          - exp_labels: {severity: warn, stage: total}
            exp_annotations:
              summary: The slowest 1% of syncs spend more than 3 seconds in this node.

  - name: a steady disk starts to fill
    interval: 1m
    input_series:
      - {series: 'tallyline_disk_free_bytes', values: '900x60 900-1x120'}
      - {series: 'tallyline_disk_size_bytes', values: '1000x180'}
    alert_rule_test:
      - {eval_time: 60m, alertname: DiskFilling, exp_alerts: []}
      - eval_time: 150m
        alertname: DiskFilling
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: The disk is nine-tenths full, or will be full in two weeks. The node stops when it is.

  - name: one damaged block
    interval: 1m
    input_series:
      - {series: 'tallyline_archive_damage_total', values: '0x5 1x5'}
    alert_rule_test:
      - {eval_time: 5m, alertname: ArchiveDamaged, exp_alerts: []}
      - eval_time: 7m
        alertname: ArchiveDamaged
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: The node met a damaged block and is mending it from its peers. The disk may be dying.

  - name: an unfunded reserve is no alarm, but a drained one is
    interval: 1m
    input_series:
      - {series: 'tallyline_reserve_limit', values: '0x15 1000x15'}
      - {series: 'tallyline_reserve_free', values: '0x15 50x15'}
    alert_rule_test:
      - {eval_time: 15m, alertname: ReserveNearlyUsed, exp_alerts: []}
      - eval_time: 30m
        alertname: ReserveNearlyUsed
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: Nine-tenths of the reserve has been advanced. Once it is all gone, holds wait.
