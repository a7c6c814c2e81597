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

  - name: a node that stops again after each start
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="tallyline"}', values: '1x5 2x20 3 _ 4 _ 5x3'}
    alert_rule_test:
      - {eval_time: 20m, alertname: NodeRestarting, exp_alerts: []}
      - eval_time: 32m
        alertname: NodeRestarting
        exp_alerts:
          - exp_labels: {severity: page, job: tallyline}
            exp_annotations:
              summary: The node keeps stopping and being started again. Its log says why.

  - name: a node is behind only while it has a seat
    interval: 1m
    input_series:
      - {series: 'tallyline_ready', values: '0x40'}
      - {series: 'tallyline_outside_committee', values: '1x10 0x10 1x18'}
    alert_rule_test:
      - {eval_time: 10m, alertname: NodeBehind, exp_alerts: []}
      - {eval_time: 13m, alertname: NodeBehind, exp_alerts: []}
      - eval_time: 17m
        alertname: NodeBehind
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: The node is behind the committee, or is not voting, and so counts against f.
      - {eval_time: 35m, alertname: NodeBehind, exp_alerts: []}

  - name: catching up is an alarm only if it lasts, and is no lost quorum
    interval: 1m
    input_series:
      - {series: 'tallyline_ready', values: '0 0 1x8 0x9 stale 0x5 1x3'}
      - {series: 'tallyline_quorum_lost', values: '0x30'}
    alert_rule_test:
      - {eval_time: 1m, alertname: NodeBehind, exp_alerts: []}
      - {eval_time: 13m, alertname: NodeBehind, exp_alerts: []}
      - eval_time: 18m
        alertname: NodeBehind
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: The node is behind the committee, or is not voting, and so counts against f.
      - eval_time: 21m
        alertname: NodeBehind
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: The node is behind the committee, or is not voting, and so counts against f.
      - {eval_time: 18m, alertname: QuorumLost, exp_alerts: []}
      - {eval_time: 29m, alertname: NodeBehind, exp_alerts: []}

  - name: a restart does not clear a lost quorum, and regaining it does
    interval: 1m
    input_series:
      - {series: 'tallyline_quorum_lost', values: '0x5 1x4 stale _ _ 0 1x4 0x3'}
      - {series: 'tallyline_ready', values: '1x5 0x4 stale _ _ 0 0x4 1x3'}
    alert_rule_test:
      - {eval_time: 6m, alertname: QuorumLost, exp_alerts: []}
      - eval_time: 9m
        alertname: QuorumLost
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: This node has seen no block certified for minutes. Devices can pay, but cannot sync through it.
      - eval_time: 13m
        alertname: QuorumLost
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: This node has seen no block certified for minutes. Devices can pay, but cannot sync through it.
      - eval_time: 14m
        alertname: QuorumLost
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: This node has seen no block certified for minutes. Devices can pay, but cannot sync through it.
      - eval_time: 17m
        alertname: QuorumLost
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: This node has seen no block certified for minutes. Devices can pay, but cannot sync through it.
      - {eval_time: 20m, alertname: QuorumLost, exp_alerts: []}

  - name: a peer restarts, and then dies; this node restarts too
    interval: 1m
    input_series:
      - {series: 'tallyline_peer_up{peer="mill"}', values: '1 1 0 1 1 0x5 stale 0x4'}
      - {series: 'tallyline_peer_up{peer="quay"}', values: '1x10 stale 0 1x3'}
    alert_rule_test:
      - {eval_time: 3m, alertname: PeerDown, exp_alerts: []}
      - eval_time: 9m
        alertname: PeerDown
        exp_alerts:
          - exp_labels: {severity: warn, peer: mill}
            exp_annotations:
              summary: This node cannot reach mill.
      - eval_time: 11m
        alertname: PeerDown
        exp_alerts:
          - exp_labels: {severity: warn, peer: mill}
            exp_annotations:
              summary: This node cannot reach mill.
      - eval_time: 12m
        alertname: PeerDown
        exp_alerts:
          - exp_labels: {severity: warn, peer: mill}
            exp_annotations:
              summary: This node cannot reach mill.
      - eval_time: 14m
        alertname: PeerDown
        exp_alerts:
          - exp_labels: {severity: warn, peer: mill}
            exp_annotations:
              summary: This node cannot reach mill.

  - name: one peer down is no risk, but one down and one silent are
    interval: 1m
    input_series:
      - {series: 'tallyline_peer_up{peer="a"}', values: '0x30'}
      - {series: 'tallyline_peer_up{peer="b"}', values: '1x30'}
      - {series: 'tallyline_peer_up{peer="c"}', values: '1x30'}
      - {series: 'tallyline_peer_up{peer="d"}', values: '1x30'}
      - {series: 'tallyline_peer_up{peer="e"}', values: '1x30'}
      - {series: 'tallyline_peer_up{peer="f"}', values: '1x30'}
      - {series: 'tallyline_peer_silent{peer="a"}', values: '1x30'}
      - {series: 'tallyline_peer_silent{peer="b"}', values: '0x5 1x24'}
      - {series: 'tallyline_peer_silent{peer="c"}', values: '0x30'}
      - {series: 'tallyline_peer_silent{peer="d"}', values: '0x30'}
      - {series: 'tallyline_peer_silent{peer="e"}', values: '0x30'}
      - {series: 'tallyline_peer_silent{peer="f"}', values: '0x30'}
      - {series: 'tallyline_quorum', values: '5x30'}
    alert_rule_test:
      - {eval_time: 5m, alertname: QuorumAtRisk, exp_alerts: []}
      - eval_time: 10m
        alertname: QuorumAtRisk
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: This node hears from no more than a quorum. One more failure stops all syncs.
      - {eval_time: 10m, alertname: PeerNotVoting, exp_alerts: []}
      - eval_time: 20m
        alertname: PeerNotVoting
        exp_alerts:
          - exp_labels: {severity: warn, peer: b}
            exp_annotations:
              summary: b is running but does not vote, and so counts against f.

  - name: a device proves a rollback
    interval: 1m
    input_series:
      - {series: 'tallyline_rolled_back', values: '0x5 1x5'}
    alert_rule_test:
      - {eval_time: 5m, alertname: RolledBack, exp_alerts: []}
      - eval_time: 6m
        alertname: RolledBack
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The committee has lost confirmed blocks, and has stopped until the stewards order a recovery.

  - name: a lie names its author
    interval: 1m
    input_series:
      - {series: 'tallyline_peer_lying{peer="mill"}', values: '0x5 1x5'}
    alert_rule_test:
      - {eval_time: 5m, alertname: PeerLying, exp_alerts: []}
      - eval_time: 7m
        alertname: PeerLying
        exp_alerts:
          - exp_labels: {severity: page, peer: mill}
            exp_annotations:
              summary: mill has sent something false. It is dishonest or broken.

  - name: a clock falls behind
    interval: 1m
    input_series:
      - {series: 'tallyline_clock_skew_seconds', values: '0.2x3 60 0.2 -45x5'}
    alert_rule_test:
      - {eval_time: 5m, alertname: ClockSkew, exp_alerts: []}
      - eval_time: 10m
        alertname: ClockSkew
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: This machine's clock is off from those of its peers.

  - name: the ledger's time jumps ahead
    interval: 1m
    input_series:
      - {series: 'tallyline_ledger_time_seconds', values: '0+60x15 90000+60x15'}
      - {series: 'tallyline_ready', values: '1x31'}
    alert_rule_test:
      - {eval_time: 15m, alertname: LedgerTimeOff, exp_alerts: []}
      - eval_time: 30m
        alertname: LedgerTimeOff
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: The ledger's time is off from this machine's clock.

  - name: a node that is catching up has an old ledger's time
    interval: 1m
    input_series:
      - {series: 'tallyline_ledger_time_seconds', values: '0x31'}
      - {series: 'tallyline_ready', values: '0x31'}
    alert_rule_test:
      - {eval_time: 30m, alertname: LedgerTimeOff, exp_alerts: []}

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

  - name: history comes for half an hour, and then stops
    interval: 1m
    input_series:
      - {series: 'tallyline_lacking_blocks', values: '1000-10x30 700x30'}
    alert_rule_test:
      - {eval_time: 30m, alertname: HistoryStuck, exp_alerts: []}
      - eval_time: 55m
        alertname: HistoryStuck
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: The node started from a snapshot, and no more of its history is coming.

  - name: recent history takes forty minutes to come, and old blocks wait for it
    interval: 1m
    input_series:
      - {series: 'tallyline_ready', values: '1x60'}
      - {series: 'tallyline_serving', values: '0x40 1x19'}
      - {series: 'tallyline_history_after_seconds', values: '9000-10x40 8600x19'}
      - {series: 'tallyline_lacking_blocks', values: '1000x40 990-10x19'}
    alert_rule_test:
      - {eval_time: 25m, alertname: NodeNotServing, exp_alerts: []}
      - {eval_time: 35m, alertname: HistoryStuck, exp_alerts: []}
      - eval_time: 35m
        alertname: NodeNotServing
        exp_alerts:
          - exp_annotations:
              summary: The node has voted for half an hour, but still lacks history that devices' syncs need.
            exp_labels: {severity: warn}
      - {eval_time: 45m, alertname: NodeNotServing, exp_alerts: []}

  - name: the index waits for the archive, grows for half an hour, and then stops
    interval: 1m
    input_series:
      - {series: 'tallyline_indexing', values: '1x90'}
      - {series: 'tallyline_lacking_blocks', values: '300-10x30 0x59'}
      - {series: 'tallyline_indexed_height', values: '0x30 10+10x29 300x29'}
    alert_rule_test:
      - {eval_time: 28m, alertname: IndexStuck, exp_alerts: []}
      - {eval_time: 60m, alertname: IndexStuck, exp_alerts: []}
      - eval_time: 85m
        alertname: IndexStuck
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: The node has every block, but its index of all history has stopped growing.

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

  - name: a damaged block is met at a start, before the node is first scraped
    interval: 1m
    input_series:
      - {series: 'tallyline_archive_damage_total', values: '0 1x200'}
      - {series: 'process_start_time_seconds', values: '0x100 6000x100'}
    alert_rule_test:
      - {eval_time: 99m, alertname: ArchiveDamaged, exp_alerts: []}
      - eval_time: 102m
        alertname: ArchiveDamaged
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: The node met a damaged block and is mending it from its peers. The disk may be dying.
      - {eval_time: 162m, alertname: ArchiveDamaged, exp_alerts: []}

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

  - name: a web certificate warns when it is overdue, and pages on its last day
    interval: 1m
    input_series:
      - {series: tallyline_web_certificate_overdue, values: '0x10 1x100'}
      - {series: tallyline_web_certificate_expiry_seconds, values: '90000x110'}
    alert_rule_test:
      - {eval_time: 35m, alertname: WebCertificateOverdue, exp_alerts: []}
      - eval_time: 45m
        alertname: WebCertificateOverdue
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: The certificate for browsers has not been renewed, or its files are faulty. The node's log says why.
      - {eval_time: 80m, alertname: WebCertificateExpiring, exp_alerts: []}
      - eval_time: 95m
        alertname: WebCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The certificate for browsers is missing or has under a day left. Without it no wallet can reach this node.

  - name: a dead web address warns, and too few live ones page
    interval: 1m
    input_series:
      - {series: 'tallyline_web_up{node="a"}', values: '1x60'}
      - {series: 'tallyline_web_up{node="b"}', values: '1x20 0 1x39'}
      - {series: 'tallyline_web_up{node="c"}', values: '1x30 0x30'}
      - {series: 'tallyline_web_up{node="d"}', values: '1x10 0x50'}
      - {series: tallyline_quorum, values: '3x60'}
    alert_rule_test:
      - {eval_time: 15m, alertname: WebAddressDown, exp_alerts: []}
      - eval_time: 25m
        alertname: WebAddressDown
        exp_alerts:
          - exp_labels: {severity: warn, node: d}
            exp_annotations:
              summary: d does not answer at its web address, so wallets cannot reach it.
      - {eval_time: 25m, alertname: WebQuorumLost, exp_alerts: []}
      - eval_time: 37m
        alertname: WebQuorumLost
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Fewer than a quorum of nodes answer at their web addresses. Wallets and the console need that many.

  - name: a disk is filling once less than a tenth is free
    interval: 1m
    input_series:
      - {series: 'tallyline_disk_free_bytes{instance="a"}', values: '101x60'}
      - {series: 'tallyline_disk_free_bytes{instance="b"}', values: '99x60'}
      - {series: 'tallyline_disk_size_bytes{instance="a"}', values: '1000x60'}
      - {series: 'tallyline_disk_size_bytes{instance="b"}', values: '1000x60'}
    alert_rule_test:
      - eval_time: 45m
        alertname: DiskFilling
        exp_alerts:
          - exp_labels: {severity: warn, instance: b}
            exp_annotations:
              summary: The disk is nine-tenths full, or will be full in two weeks. The node stops when it is.

  - name: a mirror may restart, but not stay behind
    interval: 1m
    input_series:
      - {series: 'tallyline_mirror_lag_seconds{mirror="vault:7404"}', values: '1 70 1 0+60x9'}
    alert_rule_test:
      - {eval_time: 1m, alertname: MirrorBehind, exp_alerts: []}
      - eval_time: 8m
        alertname: MirrorBehind
        exp_alerts:
          - exp_labels: {severity: warn, mirror: "vault:7404"}
            exp_annotations:
              summary: The mirror at vault:7404 is over a minute behind, or this node cannot reach it.
