# Prometheus rules. Scrape each monitor port under the job name "sealed", at least once a minute.
# Give each further ledger a job whose name begins so, such as "sealed-trial".
# A window over a counter spans three such scrapes or more, or it could be empty.
# Each runbook annotation names a section of docs/runbook.md.
# `make test-alerts` runs the cases in alerts_test.yml.
# Two numbers depend on genesis: 48 is for 64 dealers, and 45m for rounds of 15m.
groups:
  - name: sealed-node
    rules:
      - alert: SealedDown
        expr: up{job=~"sealed.*"} == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not answer. Its last log line says why it stopped.", runbook: Full disk}
      - alert: SealedRestarting
        # The service manager starts a process again too quickly for SealedDown.
        expr: changes(process_start_time_seconds{job=~"sealed.*"}[1h]) >= 3
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} keeps exiting. Its log says why, before each `starting`.", runbook: Full disk}
      - alert: SealedNodeUnlisted
        expr: sealed_node_unlisted == 1 and sealed_node_caught_up == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has been replaced, or is not at its listed address.", runbook: Unlisted node}
      - alert: SealedBuildTooOld
        # Version 3 binds no gateway.
        expr: sealed_protocol_supported < on (job) group_left max by (job) (sealed_node_protocol_allowed) unless (sealed_protocol_supported == 2 and sealed_gateway_ready and on (job) max by (job) (sealed_node_protocol_allowed) == 3)
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} lacks a version of the protocol that the authority has allowed, and stops when that comes in.", runbook: Upgrade}
      - alert: SealedNodeBehind
        expr: sealed_node_caught_up == 0 or sealed_node_stocked == 0 or sealed_node_height < on (job) group_left max by (job) (sealed_node_height) - 500
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has not caught up.", runbook: Lost disk}
      - alert: SealedDealerUnfit
        expr: sealed_node_dealer == 1 and (sealed_node_voting == 0 or sealed_node_vault_share == 0)
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} holds a seat but cannot serve it.", runbook: Lost disk}
      - alert: SealedHandoverLapsed
        # A node that catches up counts old lapses again.
        expr: delta(sealed_node_handover_lapses[15m]) > 0 and min_over_time(sealed_node_caught_up[15m]) == 1
        labels: {severity: ticket}
        annotations: {summary: "A handover lapsed, and the old committee sits on.", runbook: Stalled handover}
      - alert: SealedRoundOverdue
        expr: sealed_node_round == sealed_node_round offset 45m
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has seen no new committee for three rounds.", runbook: Stalled handover}
      - alert: SealedTimeoutsGrown
        # The level is above 0 while most turns take over 0.21 s, and falls within a lap of quick ones.
        expr: avg_over_time((quantile by (job) (0.5, sealed_node_ordering_timeout_level and sealed_node_voting == 1) > bool 0)[15m:15s]) > 0.25
        labels: {severity: ticket}
        annotations: {summary: "Most proposers are slow or miss their turns, so the timeouts of ordering have grown.", runbook: Grown timeouts}
      - alert: SealedWaiting
        expr: sealed_waiting_seconds > 120
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has waited for two minutes. Its log says for what, and from whom.", runbook: Stalled ledger}
      - alert: SealedLedgerDatedAhead
        expr: sealed_node_block_timestamp_seconds > time() + 60
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The last block at {{ $labels.instance }} is dated in the future.", runbook: Wrong clock}
      - alert: SealedPeerMisbehaves
        # The second half catches a sender's first offence, which begins a new series.
        expr: increase(sealed_node_refused_total{sender!="stranger"}[10m]) > 0 or (sealed_node_refused_total{sender!="stranger"} unless sealed_node_refused_total offset 10m)
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.sender }} sent an invalid {{ $labels.what }}.", runbook: A peer that misbehaves}
      - alert: SealedNodeLockedOut
        expr: sealed_node_locked_out == 1
        labels: {severity: page}
        annotations: {summary: "The ledger lists a key for {{ $labels.instance }} that it does not have.", runbook: Locked out}
      - alert: SealedNodesOverdue
        expr: min by (job) (sealed_node_overdue_nodes and sealed_node_caught_up == 1) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} nodes have not rekeyed for two rounds.", runbook: Overdue node}
      - alert: SealedDoubleVote
        expr: sealed_node_double_vote_proofs > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} holds proof that a dealer signed twice.", runbook: Double vote}
      - alert: SealedScrubFoundDamage
        expr: increase(sealed_scrub_found_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} has damaged old records.", runbook: Scrub}
      - alert: SealedDamageUnmended
        expr: sealed_node_damaged_records > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has had holes in its history for an hour.", runbook: Scrub}
      - alert: SealedScrubOverdue
        expr: time() - sealed_scrub_last_pass_timestamp_seconds > 60 * 86400
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has not checked its whole history for 60 days.", runbook: Scrub}
      - alert: SealedArchiveFailing
        expr: increase(sealed_archive_failures_total[10m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Archive {{ $labels.archive }} of {{ $labels.instance }} is down, slow or full.", runbook: Archive}
      - alert: SealedArchiveFalseCopy
        expr: increase(sealed_archive_false_copies_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "Archive {{ $labels.archive }} of {{ $labels.instance }} has a damaged or forged file.", runbook: Archive}
      - alert: SealedArchiveBacklog
        # At the peak some volumes are always on their way, so this asks whether any has arrived or left.
        expr: >-
          min_over_time(sealed_archive_backlog_volumes[1h]) > 64
          or min_over_time(sealed_archive_backlog_volumes[1h]) > 0 and changes(sealed_archive_dropped_volumes[1h]) == 0
          or min_over_time(sealed_archive_overdue_volumes[1h]) > 0 and changes(sealed_archive_dropped_volumes[1h]) == 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot move old history off its disk.", runbook: Archive}
      - alert: SealedArchiveLostVolumes
        expr: sealed_archive_lost_volumes > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "An archive of {{ $labels.instance }} lacks volumes that the node has dropped.", runbook: Archive}
      - alert: SealedArchiveUnreadable
        expr: sealed_archive_unreadable_volumes > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "An archive of {{ $labels.instance }} lists dropped volumes, and fails to read them.", runbook: Archive}
      - alert: SealedVolumeAtRisk
        # Fewer than this might not rebuild a trade, beside as many faulty seats as the ledger allows.
        expr: sealed_archive_fewest_seats < 2 * sealed_archive_seats_needed - 1
        labels: {severity: page}
        annotations: {summary: "Only {{ $value }} seats could show their part of an old volume.", runbook: Archive}
      - alert: SealedBatchStuck
        expr: sealed_node_stuck_batches > 0
        for: 15m
        labels: {severity: page}
        annotations: {summary: "No other node can give {{ $labels.instance }} a batch, which may be lost.", runbook: Lost batch}
      - alert: SealedDiskNearlyFull
        expr: sealed_node_disk_shortfall > 0
        # The end of an epoch frees some room, so a full disk can come and go.
        keep_firing_for: 30m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} takes no trades, because its disk is nearly full.", runbook: Full disk}
      - alert: SealedKeyDiskNearlyFull
        expr: sealed_node_key_disk_free_bytes < 16e6
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The key's volume at {{ $labels.instance }} is nearly full.", runbook: Full disk}
      - alert: SealedVolumeAway
        expr: sealed_node_volume_away == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A volume of {{ $labels.instance }} is not mounted, so it keeps one copy of its share.", runbook: Late volume or wrong folder}
      - alert: SealedSparesLost
        expr: increase(sealed_node_spare_dropped_bytes_total[15m]) > 0 or increase(sealed_node_spare_failures_total[15m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot keep all the columns of the dealers that are away.", runbook: Spare columns}
      - alert: SealedDiskFilling
        expr: predict_linear(sealed_node_disk_free_bytes[1d], 14 * 86400) < 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} will be full within two weeks.", runbook: Full disk}

  - name: sealed-gateway
    rules:
      - alert: SealedQuorumAtRisk
        expr: sealed_gateway_dealers_up < 48
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} reaches {{ $value }} dealers, and saving stops below 43.", runbook: Lost site}
      - alert: SealedSavingStalled
        # Blocks prove nothing, since liars can make empty ones. Trades that are turned away count as waiting.
        expr: >
          (max by (instance) (max_over_time(sealed_gateway_unsaved[1m])) > 0
            or sum by (instance) (increase(sealed_gateway_calls_total{method="Submit", code=~"overloaded|unavailable|stale_epoch"}[3m])) > 0)
          unless sum by (instance) (increase(sealed_gateway_save_seconds_count[3m])) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Trades wait at {{ $labels.instance }}, and none is saved.", runbook: Stalled ledger}
      - alert: SealedGatewayStalled
        # Without a quorum or the roster in force, members fail before they submit, so no trade waits.
        expr: sealed_gateway_ready == 0 or (sealed_waiting_seconds > 30 and sealed_gateway_ready)
        for: 90s
        labels: {severity: page}
        annotations: {summary: "Members cannot trade through {{ $labels.instance }}. Its log says what it waits for.", runbook: Stalled ledger}
      - alert: SealedSavingSlow
        expr: histogram_quantile(0.99, rate(sealed_gateway_save_seconds_bucket[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The slowest 1% of trades wait over a second at {{ $labels.instance }}.", runbook: Slow saving}
      - alert: SealedShedding
        expr: rate(sealed_gateway_calls_total{code="overloaded"}[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is turning calls away.", runbook: Slow saving}
      - alert: SealedAnchorOld
        # A month has 2,880 rounds of 15 minutes.
        expr: sealed_gateway_epoch - sealed_gateway_anchor_epoch > 3000
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "A newcomer at {{ $labels.instance }} must check {{ $value }} handovers.", runbook: Old anchor}
      - alert: SealedCertificateExpiring
        expr: (sealed_gateway_browser_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate that {{ $labels.instance }} shows to browsers expires within 14 days, or has expired.", runbook: Expiring certificate}
      - alert: SealedNoAuditKey
        # The founders' epoch has no trades, and lists no audit key.
        expr: sealed_gateway_audit_keys == 0 and sealed_gateway_epoch > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The ledger has no audit key, so a third of any one committee can open every trade.", runbook: No audit key}
      - alert: SealedNoUsableDeposit
        # One node that has a copy is enough, since the others get theirs from it. Each job is a ledger.
        expr: max by (job) (sealed_node_deposit_usable) == 0 and max by (job) (sealed_node_epoch) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The ledger has no usable deposit, so a loss of the dealers' secrets may make every trade unreadable.", runbook: No usable deposit}
      - alert: SealedSeatSlow
        expr: rate(sealed_gateway_missed_batches_total[5m]) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Seat {{ $labels.seat }} does not keep up.", runbook: Slow saving}

  - name: sealed-office
    rules:
      - alert: SealedOfficeBehind
        # The office lacks a trade that the ledger had ten minutes ago.
        expr: sealed_office_position < sealed_office_ledger_position offset 10m
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has fallen behind the ledger, and gives no statement or inbox. Its log says why.", runbook: Office}
      - alert: SealedOfficeCutOff
        # An office that cannot reach the ledger never learns that it is behind.
        expr: sealed_office_unconfirmed_seconds > 300
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has not reached a quorum of dealers for five minutes, so its members hear of no trade.", runbook: Office}
      - alert: SealedOfficeFailing
        # The other codes are the callers' own mistakes.
        expr: sum by (job, instance) (rate(sealed_office_calls_total{code=~"unavailable|internal|damaged"}[10m])) > 0.1 * sum by (job, instance) (rate(sealed_office_calls_total[10m]))
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} fails over a tenth of its calls. Its log says why.", runbook: Office}
      - alert: SealedOfficeLacksTrades
        expr: sealed_office_lacking_trades > min_over_time(sealed_office_lacking_trades[1d])
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} lacks trades that were written off, so its statements may be short.", runbook: Office}
      - alert: SealedOfficeDiskFilling
        expr: predict_linear(sealed_office_disk_free_bytes[1d], 14 * 86400) < 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} will be full within two weeks.", runbook: Office}
