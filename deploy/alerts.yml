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

      - alert: NodeRestarting
        expr: changes(process_start_time_seconds{job="tallyline"}[15m]) >= 3
        labels: {severity: page}
        annotations:
          summary: The node keeps stopping and being started again. Its log says why.

      # These look back over a range, so that a restart of the node or of Prometheus clears none of them.
      - alert: NodeBehind
        expr: >-
          max_over_time(tallyline_ready[5m]) == 0 and max_over_time(tallyline_ready[1h] offset 5m) >= 0
          unless max_over_time(tallyline_outside_committee[5m]) == 1
        labels: {severity: warn}
        annotations:
          summary: The node is behind the committee, or is not voting, and so counts against f.

      - alert: QuorumLost
        expr: max_over_time(tallyline_quorum_lost[10m]) == 1 unless max_over_time(tallyline_ready[2m]) == 1
        labels: {severity: page}
        annotations:
          summary: This node has seen no block certified for minutes. Devices can pay, but cannot sync through it.

      - alert: RolledBack
        expr: max_over_time(tallyline_rolled_back[2m]) == 1
        labels: {severity: page}
        annotations:
          summary: The committee has lost confirmed blocks, and has stopped until the stewards order a recovery.

      - alert: PeerDown
        expr: max_over_time(tallyline_peer_up[2m]) == 0
        for: 30s
        labels: {severity: warn}
        annotations:
          summary: This node cannot reach {{ $labels.peer }}.

      - alert: PeerNotVoting
        expr: tallyline_peer_silent == 1 and tallyline_peer_up == 1
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.peer }} is running but does not vote, and so counts against f."

      - alert: QuorumAtRisk
        expr: >-
          sum without (peer) (max_over_time(tallyline_peer_up[2m]) * (1 - min_over_time(tallyline_peer_silent[2m]))) + 1
          <= max_over_time(tallyline_quorum[2m])
        for: 30s
        labels: {severity: page}
        annotations:
          summary: This node hears from no more than a quorum. One more failure stops all syncs.

      - alert: PeerLying
        expr: max_over_time(tallyline_peer_lying[10m]) == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.peer }} has sent something false. It is dishonest or broken."

      - alert: ClockSkew
        expr: abs(tallyline_clock_skew_seconds) > 10
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: This machine's clock is off from those of its peers.

      - alert: LedgerTimeOff
        expr: abs(tallyline_ledger_time_seconds - timestamp(tallyline_ledger_time_seconds)) > 300 and tallyline_ready == 1
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: The ledger's time is off from this machine's clock.

      - alert: SlowSyncs
        expr: histogram_quantile(0.99, rate(tallyline_stage_seconds_bucket{stage="total"}[5m])) > 3
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: The slowest 1% of syncs spend more than 3 seconds in this node.

      - alert: WebCertificateOverdue
        expr: tallyline_web_certificate_overdue == 1
        for: 30m
        labels: {severity: warn}
        annotations:
          summary: The certificate for browsers has not been renewed, or its files are faulty. The node's log says why.

      - alert: WebCertificateExpiring
        expr: tallyline_web_certificate_expiry_seconds - time() < 86400
        for: 30m
        labels: {severity: page}
        annotations:
          summary: The certificate for browsers is missing or has under a day left. Without it no wallet can reach this node.

      - alert: WebAddressDown
        expr: max_over_time(tallyline_web_up[5m]) == 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.node }} does not answer at its web address, so wallets cannot reach it."

      - alert: WebQuorumLost
        expr: sum without (node) (max_over_time(tallyline_web_up[2m])) < max_over_time(tallyline_quorum[2m])
        for: 3m
        labels: {severity: page}
        annotations:
          summary: Fewer than a quorum of nodes answer at their web addresses. Wallets and the console need that many.

      - alert: DiskFilling
        expr: >-
          tallyline_disk_free_bytes < 0.1 * tallyline_disk_size_bytes
          or predict_linear(tallyline_disk_free_bytes[1d], 14 * 86400) < 0
        for: 30m
        labels: {severity: warn}
        annotations:
          summary: The disk is nine-tenths full, or will be full in two weeks. The node stops when it is.

      - alert: ArchiveDamaged
        # A node can meet damage before its first scrape, and its count then shows no rise.
        expr: increase(tallyline_archive_damage_total[1h]) > 0 or (tallyline_archive_damage_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: warn}
        annotations:
          summary: The node met a damaged block and is mending it from its peers. The disk may be dying.

      - alert: NodeNotServing
        expr: max_over_time(tallyline_serving[30m]) == 0 and tallyline_ready == 1 and tallyline_ready offset 30m == 1
        labels: {severity: warn}
        annotations:
          summary: The node has voted for half an hour, but still lacks history that devices' syncs need.

      - alert: IndexStuck
        expr: tallyline_indexing == 1 and tallyline_lacking_blocks == 0 and changes(tallyline_indexed_height[10m]) == 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: The node has every block, but its index of all history has stopped growing.

      - alert: HistoryStuck
        # Old blocks wait while the recent history is coming.
        expr: tallyline_lacking_blocks > 0 and changes(tallyline_lacking_blocks[10m]) == 0 unless changes(tallyline_history_after_seconds[10m]) > 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: The node started from a snapshot, and no more of its history is coming.

      - alert: MirrorBehind
        expr: tallyline_mirror_lag_seconds > 60
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: The mirror at {{ $labels.mirror }} is over a minute behind, or this node cannot reach it.

      - alert: ReserveNearlyUsed
        expr: tallyline_reserve_free < 0.1 * tallyline_reserve_limit
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: Nine-tenths of the reserve has been advanced. Once it is all gone, holds wait.
