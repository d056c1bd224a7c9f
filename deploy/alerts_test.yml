# Each rule meets its fault, and the healthy case that looks most like it.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  # A restart is no outage.
  - interval: 1m
    input_series:
      - {series: 'up{job="sealed", instance="dead"}', values: 1 0x9}
      - {series: 'up{job="sealed", instance="restarted"}', values: 1 1 1 0 1x9}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedDown", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{instance="dead"}', value: 1}]

  # One rise of the timeouts is no fault, and nor is the word of a minority.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_ordering_timeout_level{instance="a"}', values: 0x19 2 0x19 2x19}
      - {series: 'sealed_node_ordering_timeout_level{instance="b"}', values: 0x19 2 0x19 2x19}
      - {series: 'sealed_node_ordering_timeout_level{instance="liar"}', values: 6x60}
      - {series: 'sealed_node_voting{instance="a"}', values: 1x60}
      - {series: 'sealed_node_voting{instance="b"}', values: 1x60}
      - {series: 'sealed_node_voting{instance="liar"}', values: 1x60}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SealedTimeoutsGrown", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
      - expr: count(ALERTS{alertname="SealedTimeoutsGrown", alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{}', value: 1}]

  # An older build is no fault until the decree.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_protocol_allowed{instance="newer"}', values: 1x4 2x4}
      - {series: 'sealed_protocol_supported{instance="newer"}', values: 2x9}
      - {series: 'sealed_protocol_supported{instance="older"}', values: 1x9}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedBuildTooOld", alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (instance) (ALERTS{alertname="SealedBuildTooOld", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="older"}', value: 1}]

  # Version 3 does not bind a gateway, but a later one does.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_protocol_allowed{instance="node"}', values: 3x4 4x4}
      - {series: 'sealed_protocol_supported{instance="node"}', values: 2x9}
      - {series: 'sealed_protocol_supported{instance="gateway"}', values: 2x9}
      - {series: 'sealed_gateway_ready{instance="gateway"}', values: 1x9}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedBuildTooOld", alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{instance="node"}', value: 1}]
      - expr: count by (instance) (ALERTS{alertname="SealedBuildTooOld", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="node"}', value: 1}, {labels: '{instance="gateway"}', value: 1}]

  # A standby that stands in for its dealer always lacks the latest columns.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_caught_up{instance="starting"}', values: 0x20}
      - {series: 'sealed_node_stocked{instance="bare"}', values: 0x20}
      - {series: 'sealed_node_height{instance="stuck"}', values: 1000x20}
      - {series: 'sealed_node_height{instance="standing-in"}', values: 1000+300x20}
      - {series: 'sealed_node_missing_columns{instance="standing-in"}', values: 80x20}
      - {series: 'sealed_node_stocked{instance="standing-in"}', values: 1x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedNodeBehind", alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (instance) (ALERTS{alertname="SealedNodeBehind", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{instance="starting"}', value: 1}, {labels: '{instance="bare"}', value: 1}, {labels: '{instance="stuck"}', value: 1}]

  # Damage that is mended at once still shows a failing disk, but is no hole.
  - interval: 1m
    input_series:
      - {series: 'sealed_scrub_found_total{instance="mended"}', values: 0x29 3x60}
      - {series: 'sealed_node_damaged_records{instance="mended"}', values: 0x29 3 3 0x58}
      - {series: 'sealed_scrub_found_total{instance="holed"}', values: 40x90}
      - {series: 'sealed_node_damaged_records{instance="holed"}', values: 40x90}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedScrubFoundDamage", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="mended"}', value: 1}]
      - expr: count by (instance) (ALERTS{alertname="SealedDamageUnmended", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="holed"}', value: 1}]

  # A pass of 40 days is no fault. The test's clock starts at zero.
  - interval: 1m
    input_series:
      - {series: 'sealed_scrub_last_pass_timestamp_seconds{instance="starved"}', values: -5270400x5}
      - {series: 'sealed_scrub_last_pass_timestamp_seconds{instance="large"}', values: -3456000x5}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedScrubOverdue", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{instance="starved"}', value: 1}]

  # A node that is cut off for a few minutes cannot get its last batches either.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_stuck_batches{instance="lost"}', values: 1x30}
      - {series: 'sealed_node_stuck_batches{instance="cut-off"}', values: 0x9 20x9 0x10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedBatchStuck", alertstate="firing"})
        eval_time: 18m
        exp_samples: [{labels: '{instance="lost"}', value: 1}]

  # A disk that has room again for a few minutes is still nearly full.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_disk_shortfall{instance="full"}', values: 1x9 0x9}
      - {series: 'sealed_node_disk_shortfall{instance="roomy"}', values: 0x19}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedDiskNearlyFull", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{instance="full"}', value: 1}]

  # Spares that are dropped and spares that fail raise one alert.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_spare_dropped_bytes_total{instance="capped"}', values: 0+1000x9}
      - {series: 'sealed_node_spare_dropped_bytes_total{instance="failing"}', values: 0x9}
      - {series: 'sealed_node_spare_failures_total{instance="failing"}', values: 0+1x9}
      - {series: 'sealed_node_spare_failures_total{instance="well"}', values: 0x9}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedSparesLost", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{instance="capped"}', value: 1}, {labels: '{instance="failing"}', value: 1}]

  # A standby neither votes nor has a share.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_dealer{instance="keyless"}', values: 1x9}
      - {series: 'sealed_node_voting{instance="keyless"}', values: 1x9}
      - {series: 'sealed_node_vault_share{instance="keyless"}', values: 0x9}
      - {series: 'sealed_node_dealer{instance="mute"}', values: 1x9}
      - {series: 'sealed_node_voting{instance="mute"}', values: 0x9}
      - {series: 'sealed_node_vault_share{instance="mute"}', values: 1x9}
      - {series: 'sealed_node_dealer{instance="fit"}', values: 1x9}
      - {series: 'sealed_node_voting{instance="fit"}', values: 1x9}
      - {series: 'sealed_node_vault_share{instance="fit"}', values: 1x9}
      - {series: 'sealed_node_dealer{instance="standby"}', values: 0x9}
      - {series: 'sealed_node_voting{instance="standby"}', values: 0x9}
      - {series: 'sealed_node_vault_share{instance="standby"}', values: 0x9}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedDealerUnfit", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="keyless"}', value: 1}, {labels: '{instance="mute"}', value: 1}]

  # A node on an empty disk replays the lapses of the past.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_handover_lapses{instance="sitting"}', values: 2x4 3x30}
      - {series: 'sealed_node_caught_up{instance="sitting"}', values: 1x35}
      - {series: 'sealed_node_handover_lapses{instance="refilled"}', values: 0 1 2x33}
      - {series: 'sealed_node_caught_up{instance="refilled"}', values: 0 0 1x33}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedHandoverLapsed", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="sitting"}', value: 1}]
      - expr: count by (instance) (ALERTS{alertname="SealedHandoverLapsed", alertstate="firing"})
        eval_time: 25m
        exp_samples: []

  # Two rounds without a new committee are borne.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_round{instance="stalled"}', values: 7x60}
      - {series: 'sealed_node_round{instance="late"}', values: 7x30 8x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedRoundOverdue", alertstate="firing"})
        eval_time: 40m
        exp_samples: []
      - expr: count by (instance) (ALERTS{alertname="SealedRoundOverdue", alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{instance="stalled"}', value: 1}]

  # A first offence begins a series, and a later one adds to it. Strangers do not count.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_refused_total{instance="first", sender="n1"}', values: _x20 1x20}
      - {series: 'sealed_node_refused_total{instance="again", sender="n1"}', values: 1x19 2x20}
      - {series: 'sealed_node_refused_total{instance="scanned", sender="stranger"}', values: 0+5x40}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedPeerMisbehaves", alertstate="firing"})
        eval_time: 15m
        exp_samples: []
      - expr: count by (instance) (ALERTS{alertname="SealedPeerMisbehaves", alertstate="firing"})
        eval_time: 22m
        exp_samples: [{labels: '{instance="first"}', value: 1}, {labels: '{instance="again"}', value: 1}]
      - expr: count by (instance) (ALERTS{alertname="SealedPeerMisbehaves", alertstate="firing"})
        eval_time: 35m
        exp_samples: []

  # The alert lasts from the first proof until an operator takes it away.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_double_vote_proofs{instance="witness"}', values: 0x9 1x59 0x10}
      - {series: 'sealed_node_double_vote_proofs{instance="other"}', values: 0x80}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedDoubleVote", alertstate="firing"})
        eval_time: 65m
        exp_samples: [{labels: '{instance="witness"}', value: 1}]
      - expr: count by (instance) (ALERTS{alertname="SealedDoubleVote", alertstate="firing"})
        eval_time: 75m
        exp_samples: []

  # One node is locked out for ten minutes. Another node is overdue from the 20th minute, by the word of both that have caught up.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_locked_out{instance="robbed"}', values: 0x9 1x9 0x60}
      - {series: 'sealed_node_locked_out{instance="other"}', values: 0x80}
      - {series: 'sealed_node_overdue_nodes{instance="robbed"}', values: 0x19 1x60}
      - {series: 'sealed_node_overdue_nodes{instance="other"}', values: 1x80}
      - {series: 'sealed_node_overdue_nodes{instance="starting"}', values: 0x80}
      - {series: 'sealed_node_caught_up{instance="robbed"}', values: 1x80}
      - {series: 'sealed_node_caught_up{instance="other"}', values: 1x80}
      - {series: 'sealed_node_caught_up{instance="starting"}', values: 0x80}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedNodeLockedOut", alertstate="firing"})
        eval_time: 11m
        exp_samples: [{labels: '{instance="robbed"}', value: 1}]
      - expr: count(ALERTS{alertname=~"SealedNodeLockedOut|SealedNodesOverdue", alertstate="firing"})
        eval_time: 40m
        exp_samples: []
      - expr: count(ALERTS{alertname="SealedNodesOverdue", alertstate="firing"})
        eval_time: 55m
        exp_samples: [{labels: '{}', value: 1}]

  # At these rates one disk lasts ten days, and the other a hundred.
  - interval: 5m
    input_series:
      - {series: 'sealed_node_disk_free_bytes{instance="small"}', values: 2880-1x60}
      - {series: 'sealed_node_disk_free_bytes{instance="large"}', values: 28800-1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedDiskFilling", alertstate="firing"})
        eval_time: 3h
        exp_samples: [{labels: '{instance="small"}', value: 1}]

  # Sixteen dealers may be away.
  - interval: 1m
    input_series:
      - {series: 'sealed_gateway_dealers_up{instance="few"}', values: 47x5}
      - {series: 'sealed_gateway_dealers_up{instance="enough"}', values: 48x5}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedQuorumAtRisk", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{instance="few"}', value: 1}]

  # A proposer may date its block ten seconds ahead.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_block_timestamp_seconds{instance="ahead"}', values: 86400+30x10}
      - {series: 'sealed_node_block_timestamp_seconds{instance="right"}', values: 10+60x10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedLedgerDatedAhead", alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{instance="ahead"}', value: 1}]

  # Empty blocks hide no stall, and neither does turning trades away. A trade may be seen before it is saved.
  - interval: 15s
    input_series:
      - {series: 'sealed_gateway_unsaved{instance="stalled"}', values: 9x40}
      - {series: 'sealed_gateway_height{instance="stalled"}', values: 5+50x40}
      - {series: 'sealed_gateway_save_seconds_count{instance="stalled"}', values: 7x40}
      - {series: 'sealed_gateway_calls_total{instance="refusing", method="Submit", code="unavailable"}', values: 0+9x40}
      - {series: 'sealed_gateway_save_seconds_count{instance="refusing"}', values: 7x40}
      - {series: 'sealed_gateway_unsaved{instance="idle"}', values: 0x40}
      - {series: 'sealed_gateway_save_seconds_count{instance="idle"}', values: 7x40}
      - {series: 'sealed_gateway_unsaved{instance="woken"}', values: 0x19 1 0x20}
      - {series: 'sealed_gateway_save_seconds_count{instance="woken"}', values: 5x19 6x21}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedSavingStalled", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="stalled"}', value: 1}, {labels: '{instance="refusing"}', value: 1}]

  # Prometheus scrapes once a minute by default.
  - interval: 1m
    input_series:
      - {series: 'sealed_gateway_calls_total{instance="refusing", method="Submit", code="unavailable"}', values: 0+9x10}
      - {series: 'sealed_gateway_save_seconds_count{instance="refusing"}', values: 7x10}
      - {series: 'sealed_gateway_calls_total{instance="shedding", method="Submit", code="overloaded"}', values: 0+9x10}
      - {series: 'sealed_gateway_save_seconds_count{instance="shedding"}', values: 1 2 3 4 5 _ 7 8 9}
    promql_expr_test:
      - expr: count by (instance) (count_over_time(ALERTS{alertname="SealedSavingStalled", alertstate="firing"}[8m]))
        eval_time: 8m
        exp_samples: [{labels: '{instance="refusing"}', value: 1}]

  # A node that waits is no outage, and nor is a gateway's start.
  - interval: 1m
    input_series:
      - {series: 'sealed_gateway_ready{instance="no roster"}', values: 1x5}
      - {series: 'sealed_waiting_seconds{instance="no roster"}', values: 0+60x5}
      - {series: 'sealed_gateway_ready{instance="no quorum"}', values: 1 0x4}
      - {series: 'sealed_gateway_ready{instance="started"}', values: 1 1 0 1 1}
      - {series: 'sealed_waiting_seconds{instance="node"}', values: 0+60x5}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedGatewayStalled", alertstate="firing", severity="page"})
        eval_time: 3m
        exp_samples: [{labels: '{instance="no roster"}', value: 1}, {labels: '{instance="no quorum"}', value: 1}]

  # An upgrade that is taken back makes two restarts.
  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="sealed", instance="crashing"}', values: 0 0 90 180 180 270 360}
      - {series: 'process_start_time_seconds{job="sealed", instance="upgraded"}', values: 0 0 90 90 90 270 270}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedRestarting", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="crashing"}', value: 1}]

  # A new node is unlisted until it has fetched the decree that admits it.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_unlisted{instance="replaced"}', values: 1x12}
      - {series: 'sealed_node_caught_up{instance="replaced"}', values: 1x12}
      - {series: 'sealed_node_unlisted{instance="new"}', values: 1x12}
      - {series: 'sealed_node_caught_up{instance="new"}', values: 0x12}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedNodeUnlisted", alertstate="firing"})
        eval_time: 11m
        exp_samples: [{labels: '{instance="replaced"}', value: 1}]

  # A handover may wait 45 s for a winner.
  - interval: 15s
    input_series:
      - {series: 'sealed_waiting_seconds{instance="stuck"}', values: 0+15x20}
      - {series: 'sealed_waiting_seconds{instance="patient"}', values: 0x9 15 30 45 0x8}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedWaiting", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{instance="stuck"}', value: 1}]

  # Two trades in a hundred are slow, or one in two hundred.
  - interval: 1m
    input_series:
      - {series: 'sealed_gateway_save_seconds_bucket{instance="slow", le="1"}', values: 0+980x20}
      - {series: 'sealed_gateway_save_seconds_bucket{instance="slow", le="2"}', values: 0+1000x20}
      - {series: 'sealed_gateway_save_seconds_bucket{instance="slow", le="+Inf"}', values: 0+1000x20}
      - {series: 'sealed_gateway_save_seconds_bucket{instance="prompt", le="1"}', values: 0+995x20}
      - {series: 'sealed_gateway_save_seconds_bucket{instance="prompt", le="2"}', values: 0+1000x20}
      - {series: 'sealed_gateway_save_seconds_bucket{instance="prompt", le="+Inf"}', values: 0+1000x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedSavingSlow", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{instance="slow"}', value: 1}]

  # A gateway that restarts lacks the anchor for a moment.
  - interval: 1m
    input_series:
      - {series: 'sealed_gateway_epoch{instance="overdue"}', values: 9000x70}
      - {series: 'sealed_gateway_anchor_epoch{instance="overdue"}', values: 5000x70}
      - {series: 'sealed_gateway_epoch{instance="restarted"}', values: 9000x70}
      - {series: 'sealed_gateway_anchor_epoch{instance="restarted"}', values: 6200x63 0 0 6200x4}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedAnchorOld", alertstate="firing"})
        eval_time: 65m
        exp_samples: [{labels: '{instance="overdue"}', value: 1}]

  # Founders list no audit key, and nor does a ledger that has just risen to version 4.
  - interval: 1m
    input_series:
      - {series: 'sealed_gateway_epoch{instance="bare"}', values: 9x70}
      - {series: 'sealed_gateway_audit_keys{instance="bare"}', values: 0x70}
      - {series: 'sealed_gateway_epoch{instance="founding"}', values: 0x70}
      - {series: 'sealed_gateway_audit_keys{instance="founding"}', values: 0x70}
      - {series: 'sealed_gateway_epoch{instance="cured"}', values: 9x70}
      - {series: 'sealed_gateway_audit_keys{instance="cured"}', values: 0x50 1x19}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedNoAuditKey", alertstate="firing"})
        eval_time: 65m
        exp_samples: [{labels: '{instance="bare"}', value: 1}]

  # One node has the deposit for the first ten minutes, and then its operators leave.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_epoch{instance="a"}', values: 9x80}
      - {series: 'sealed_node_deposit_usable{instance="a"}', values: 1x10 0x69}
      - {series: 'sealed_node_deposit_usable{instance="b"}', values: 0x80}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SealedNoUsableDeposit", alertstate="firing"})
        eval_time: 65m
        exp_samples: []
      - expr: count(ALERTS{alertname="SealedNoUsableDeposit", alertstate="firing"})
        eval_time: 75m
        exp_samples: [{labels: '{}', value: 1}]

  # One ledger's deposit is of no use to another.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_epoch{job="sealed", instance="a"}', values: 1x70}
      - {series: 'sealed_node_deposit_usable{job="sealed", instance="a"}', values: 0x70}
      - {series: 'sealed_node_epoch{job="sealed-trial", instance="b"}', values: 1x70}
      - {series: 'sealed_node_deposit_usable{job="sealed-trial", instance="b"}', values: 1x70}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="SealedNoUsableDeposit", alertstate="firing"})
        eval_time: 65m
        exp_samples: [{labels: '{job="sealed"}', value: 1}]

  # A burst is shed and retried.
  - interval: 1m
    input_series:
      - {series: 'sealed_gateway_calls_total{instance="swamped", code="overloaded"}', values: 0+600x20}
      - {series: 'sealed_gateway_calls_total{instance="burst", code="overloaded"}', values: 0 40000x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedShedding", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{instance="swamped"}', value: 1}]

  # A dealer that restarts misses batches once.
  - interval: 1m
    input_series:
      - {series: 'sealed_gateway_missed_batches_total{instance="lasting", seat="3"}', values: 0+60x20}
      - {series: 'sealed_gateway_missed_batches_total{instance="passing", seat="3"}', values: 0 100x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedSeatSlow", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{instance="lasting"}', value: 1}]

  # One failed request is no outage.
  - interval: 1m
    input_series:
      - {series: 'sealed_archive_failures_total{instance="down", archive="1"}', values: 0+2x30}
      - {series: 'sealed_archive_failures_total{instance="once", archive="1"}', values: 0x9 1x20}
      - {series: 'sealed_archive_false_copies_total{instance="forged", archive="2"}', values: 0x9 1x20}
      - {series: 'sealed_archive_false_copies_total{instance="sound", archive="1"}', values: 0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedArchiveFailing", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="down"}', value: 1}]
      - expr: count by (instance) (ALERTS{alertname="SealedArchiveFalseCopy", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{instance="forged"}', value: 1}]

  # A busy node always has volumes on their way, and a quiet one seldom drops any.
  - interval: 1m
    input_series:
      - {series: 'sealed_archive_backlog_volumes{instance="busy"}', values: 3x130}
      - {series: 'sealed_archive_overdue_volumes{instance="busy"}', values: 2x130}
      - {series: 'sealed_archive_dropped_volumes{instance="busy"}', values: 0+1x130}
      - {series: 'sealed_archive_backlog_volumes{instance="quiet"}', values: 0x120 1x10}
      - {series: 'sealed_archive_dropped_volumes{instance="quiet"}', values: 7x130}
      - {series: 'sealed_archive_backlog_volumes{instance="full"}', values: 1x130}
      - {series: 'sealed_archive_dropped_volumes{instance="full"}', values: 7x130}
      - {series: 'sealed_archive_overdue_volumes{instance="lying"}', values: 1x130}
      - {series: 'sealed_archive_dropped_volumes{instance="lying"}', values: 7x130}
      - {series: 'sealed_archive_backlog_volumes{instance="slow"}', values: 70+1x130}
      - {series: 'sealed_archive_dropped_volumes{instance="slow"}', values: 0+1x130}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedArchiveBacklog", alertstate="firing"})
        eval_time: 130m
        exp_samples: [{labels: '{instance="full"}', value: 1}, {labels: '{instance="lying"}', value: 1}, {labels: '{instance="slow"}', value: 1}]

  # A file that is made again at once wakes nobody. A standby goes on counting the seats of a volume that is at risk.
  - interval: 1m
    input_series:
      - {series: 'sealed_archive_lost_volumes{instance="emptied"}', values: 0 90x9}
      - {series: 'sealed_archive_lost_volumes{instance="mended"}', values: 0x7 1 1 1}
      - {series: 'sealed_archive_fewest_seats{instance="emptied"}', values: 42x10}
      - {series: 'sealed_archive_fewest_seats{instance="mended"}', values: 43x10}
      - {series: 'sealed_archive_fewest_seats{instance="standby"}', values: 42x10}
      - {series: 'sealed_archive_seats_needed{instance="emptied"}', values: 22x10}
      - {series: 'sealed_archive_seats_needed{instance="mended"}', values: 22x10}
      - {series: 'sealed_archive_seats_needed{instance="standby"}', values: 22x10}
      - {series: 'sealed_node_dealer{instance="emptied"}', values: 1x10}
      - {series: 'sealed_node_dealer{instance="mended"}', values: 1x10}
      - {series: 'sealed_node_dealer{instance="standby"}', values: 0x10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedArchiveLostVolumes", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="emptied"}', value: 1}]
      - expr: count by (instance) (ALERTS{alertname="SealedVolumeAtRisk", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="emptied"}', value: 1}, {labels: '{instance="standby"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'sealed_archive_unreadable_volumes{instance="frozen"}', values: 0 90x9}
      - {series: 'sealed_archive_unreadable_volumes{instance="thawed"}', values: 0 90 90 0x7}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedArchiveUnreadable", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="frozen"}', value: 1}]

  # An office that is a little behind a busy ledger wakes nobody, and nor does one on an idle ledger.
  - interval: 1m
    input_series:
      - {series: 'sealed_office_position{instance="stuck"}', values: 2x30}
      - {series: 'sealed_office_ledger_position{instance="stuck"}', values: 6x30}
      - {series: 'sealed_office_position{instance="busy"}', values: 0+1000x30}
      - {series: 'sealed_office_ledger_position{instance="busy"}', values: 500+1000x30}
      - {series: 'sealed_office_position{instance="idle"}', values: 6x30}
      - {series: 'sealed_office_ledger_position{instance="idle"}', values: 6x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedOfficeBehind", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{instance="stuck"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'sealed_office_unconfirmed_seconds{instance="cut-off"}', values: 0+60x120}
      - {series: 'sealed_office_unconfirmed_seconds{instance="sound"}', values: 2x120}
      - {series: 'sealed_office_calls_total{instance="failing",call="inbox",code="ok"}', values: 0+8x120}
      - {series: 'sealed_office_calls_total{instance="failing",call="inbox",code="unavailable"}', values: 0+2x120}
      - {series: 'sealed_office_calls_total{instance="sound",call="inbox",code="ok"}', values: 0+50x120}
      - {series: 'sealed_office_calls_total{instance="sound",call="inbox",code="unavailable"}', values: 0+1x120}
      - {series: 'sealed_office_calls_total{instance="sound",call="statement",code="not_authorized"}', values: 0+50x120}
      - {series: 'sealed_office_lacking_trades{instance="short"}', values: 3x60 5x60}
      - {series: 'sealed_office_lacking_trades{instance="sound"}', values: 5x60 3x60}
      - {series: 'sealed_office_disk_free_bytes{instance="filling"}', values: 1000000-1000x120}
      - {series: 'sealed_office_disk_free_bytes{instance="sound"}', values: 1000000-1x120}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="SealedOfficeCutOff",instance="cut-off"}', value: 1}
          - {labels: '{alertname="SealedOfficeFailing",instance="failing"}', value: 1}
          - {labels: '{alertname="SealedOfficeLacksTrades",instance="short"}', value: 1}
          - {labels: '{alertname="SealedOfficeDiskFilling",instance="filling"}', value: 1}

  # The tests' clock begins at 0, and a day has 86,400 seconds.
  - interval: 1m
    input_series:
      - {series: 'sealed_gateway_browser_certificate_expiry_timestamp_seconds{instance="expired"}', values: 60x10}
      - {series: 'sealed_gateway_browser_certificate_expiry_timestamp_seconds{instance="soon"}', values: 864000x10}
      - {series: 'sealed_gateway_browser_certificate_expiry_timestamp_seconds{instance="renewed"}', values: 7776000x10}
      - {series: 'sealed_gateway_browser_certificate_expiry_timestamp_seconds{instance="none"}', values: 0x10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SealedCertificateExpiring", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="expired"}', value: 1}, {labels: '{instance="soon"}', value: 1}]

  # A second ledger neither silences the first one's alerts nor raises any.
  - interval: 1m
    input_series:
      - {series: 'sealed_node_overdue_nodes{job="sealed",instance="a"}', values: 3x40}
      - {series: 'sealed_node_caught_up{job="sealed",instance="a"}', values: 1x40}
      - {series: 'sealed_node_height{job="sealed",instance="a"}', values: 90000x40}
      - {series: 'sealed_node_overdue_nodes{job="sealed-trial",instance="b"}', values: 0x40}
      - {series: 'sealed_node_caught_up{job="sealed-trial",instance="b"}', values: 1x40}
      - {series: 'sealed_node_height{job="sealed-trial",instance="b"}', values: 7x40}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="SealedNodesOverdue",job="sealed"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'sealed_node_volume_away{instance="unmounted"}', values: 1x10}
      - {series: 'sealed_node_volume_away{instance="late"}', values: 1 1 0x8}
      - {series: 'sealed_node_key_disk_free_bytes{instance="full"}', values: 4096x10}
      - {series: 'sealed_node_key_disk_free_bytes{instance="roomy"}', values: 64000000x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="SealedVolumeAway",instance="unmounted"}', value: 1}
          - {labels: '{alertname="SealedKeyDiskNearlyFull",instance="full"}', value: 1}
