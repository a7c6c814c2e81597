# docs/operations.md says what to do about each of these, under the same name.
groups:
  - name: tallyline
    rules:
      - alert: NodeDown
        expr: up{job="tallyline"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The node is not running. If it stopped itself, its last log line says why.

      - alert: NodeBehind
        expr: >-
          tallyline_ready == 0
          or tallyline_voting == 0
          or tallyline_certified_height < scalar(max(tallyline_certified_height offset 1m))
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: The node is behind the committee, or is not voting, and so counts against f.

      - alert: QuorumAtRisk
        expr: tallyline_peers + 1 <= tallyline_quorum and tallyline_ready == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: This node reaches no more than a quorum. One more failure stops all syncs.

      # Even an idle committee certifies a block every 10 seconds.
      - alert: NothingConfirmed
        expr: changes(tallyline_certified_height[2m]) == 0 and tallyline_ready == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No block has been certified for minutes. Devices can pay, but cannot sync.

      - alert: DivergingOutcome
        expr: increase(tallyline_lies_total{kind="vote"}[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: A peer has forged a vote, or voted for another outcome than the certified one.

      - alert: SlowSyncs
        expr: histogram_quantile(0.99, rate(tallyline_stage_seconds_bucket{stage="total"}[5m])) > 3
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: The slowest 1% of syncs spend more than 3 seconds in this node.

      - alert: DiskFilling
        expr: >-
          tallyline_disk_free_bytes < 0.1 * tallyline_disk_size_bytes
          or predict_linear(tallyline_disk_free_bytes[1d], 14 * 86400) < 0
        for: 30m
        labels: {severity: warn}
        annotations:
          summary: The disk is nine-tenths full, or will be full in two weeks. The node stops when it is.

      - alert: ArchiveDamaged
        expr: increase(tallyline_archive_damage_total[1h]) > 0
        labels: {severity: warn}
        annotations:
          summary: The node met a damaged block and is mending it from its peers. The disk may be dying.

      - alert: ReserveNearlyUsed
        expr: tallyline_reserve_free < 0.1 * tallyline_reserve_limit
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: Nine-tenths of the reserve has been advanced. Once it is all gone, holds wait.
