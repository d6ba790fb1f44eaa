# Run by "promtool test rules". A series that is not expected to alert is a healthy counterpart.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - {series: 'up{job="maren",instance="a"}', values: 0x40}
      - {series: 'up{job="maren",instance="b"}', values: 1x6 0 0 1}
    alert_rule_test:
      - alertname: MarenNodeDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, job: maren, instance: a}
            exp_annotations: {summary: The node does not answer scrapes.}
  - interval: 15s
    input_series:
      - {series: 'maren_ready{runtime="kv"}', values: 0x40}
      - {series: 'maren_ready{runtime="claims"}', values: 0x40}
      - {series: 'maren_sync_restored_bytes{runtime="claims"}', values: 0+1000x40}
    alert_rule_test:
      - alertname: MarenNodeNotReady
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, runtime: kv}
            exp_annotations: {summary: The node neither serves nor restores a checkpoint.}
  - interval: 15s
    input_series:
      - {series: 'up{job="maren",instance="a"}', values: 1x40}
      - {series: 'up{job="maren",instance="b"}', values: 1x40}
      - {series: 'maren_ready{job="maren",instance="b",runtime="kv"}', values: 1x40}
      - {series: 'up{job="maren",instance="c"}', values: 0x40}
    alert_rule_test:
      - alertname: MarenNodeNotReady
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, job: maren, instance: a}
            exp_annotations: {summary: The node neither serves nor restores a checkpoint.}
  - interval: 15s
    input_series:
      - {series: 'process_start_time_seconds{job="maren",instance="a"}', values: 0+1x40}
      - {series: 'process_start_time_seconds{job="maren",instance="b"}', values: 0 1x40}
    alert_rule_test:
      - alertname: MarenNodeRestarting
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, job: maren, instance: a}
            exp_annotations: {summary: The node has restarted more than 3 times in 15 minutes.}
  - interval: 15s
    input_series:
      - {series: 'process_open_fds{job="maren"}', values: 90x40}
      - {series: 'process_max_fds{job="maren"}', values: 100x40}
    alert_rule_test:
      - alertname: MarenFileDescriptorsLow
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, job: maren}
            exp_annotations: {summary: The node uses over 80% of its file descriptors.}
  - interval: 15s
    input_series:
      - {series: 'maren_runtime_halted{runtime="kv"}', values: 1x40}
      - {series: 'maren_runtime_halted{runtime="claims"}', values: 0x40}
    alert_rule_test:
      - alertname: MarenRuntimeHalted
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, runtime: kv}
            exp_annotations: {summary: The node's own execution contradicts a finalized round.}
  - interval: 15s
    input_series:
      - {series: 'maren_runtime_pool_transactions{runtime="kv"}', values: 5x40}
      - {series: 'maren_runtime_finalized_round{runtime="kv"}', values: 7x40}
      - {series: 'maren_runtime_pool_transactions{runtime="claims"}', values: 0x40}
      - {series: 'maren_runtime_finalized_round{runtime="claims"}', values: 7x40}
    alert_rule_test:
      - alertname: MarenRuntimeStalled
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, runtime: kv}
            exp_annotations: {summary: Transactions are pending and no round is finalized.}
  - interval: 15s
    input_series:
      - {series: 'maren_runtime_finalized_round{runtime="kv"}', values: 0+300x40}
      - {series: 'maren_runtime_applied_round{runtime="kv"}', values: 0+200x40}
      - {series: 'maren_ready{runtime="kv"}', values: 1x40}
      - {series: 'maren_runtime_finalized_round{runtime="pharmacy"}', values: 0+300x40}
      - {series: 'maren_runtime_applied_round{runtime="pharmacy"}', values: 0+200x40}
      - {series: 'maren_ready{runtime="pharmacy"}', values: 0x40}
      - {series: 'maren_runtime_finalized_round{runtime="claims"}', values: 0+300x40}
      - {series: 'maren_runtime_applied_round{runtime="claims"}', values: 0x40}
      - {series: 'maren_sync_restored_bytes{runtime="claims"}', values: 0+1000x40}
    alert_rule_test:
      - alertname: MarenReplicaLagging
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, runtime: kv}
            exp_annotations: {summary: The node is over 256 rounds behind.}
          - exp_labels: {severity: warning, runtime: pharmacy}
            exp_annotations: {summary: The node is over 256 rounds behind.}
  - interval: 15s
    input_series:
      - {series: 'maren_runtime_round_events_total{event="takeover-attempted"}', values: 0+1x40}
      - {series: 'maren_runtime_round_events_total{event="backup-called"}', values: 0+9x40}
    alert_rule_test:
      - alertname: MarenProposerUnstable
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, event: takeover-attempted}
            exp_annotations: {summary: The node has attempted over 10 takeovers in 10 minutes.}
  - interval: 15s
    input_series:
      - {series: 'maren_runtime_refusals_total{code="REFUSAL_CODE_OVERLOADED"}', values: 0+1x40}
      - {series: 'maren_runtime_refusals_total{code="REFUSAL_CODE_FORBIDDEN"}', values: 0+1x40}
    alert_rule_test:
      - alertname: MarenRuntimeRefusing
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, code: REFUSAL_CODE_OVERLOADED}
            exp_annotations: {summary: The runtime is overloaded or has no committee.}
  - interval: 15s
    input_series:
      - {series: 'maren_ledger_height{instance="a"}', values: 9x40}
      - {series: 'maren_ledger_height{instance="b"}', values: 0+15x40}
    alert_rule_test:
      - alertname: MarenChainStalled
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: The validator commits no block.}
  - interval: 15s
    input_series:
      - {series: 'maren_ledger_epoch_overdue_seconds{instance="a"}', values: 0+15x40}
      - {series: 'maren_ledger_epoch_overdue_seconds{instance="b"}', values: 0x40}
    alert_rule_test:
      - alertname: MarenEpochOverdue
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: The beacon has no output and committees do not rotate.}
  - interval: 1m
    input_series:
      - {series: 'maren_runtime_history_bytes{runtime="growing"}', values: 550+1x30}
      - {series: 'maren_runtime_history_share_bytes{runtime="growing"}', values: 1000x30}
      - {series: 'maren_runtime_history_bytes{runtime="level"}', values: 600x30}
      - {series: 'maren_runtime_history_share_bytes{runtime="level"}', values: 1000x30}
      - {series: 'maren_runtime_history_cuts_total{runtime="growing"}', values: 0x20 1x10}
      - {series: 'maren_runtime_history_cuts_total{runtime="level"}', values: 0x30}
      - {series: 'maren_runtime_erasure_delay_seconds{runtime="growing"}', values: 7000+60x30}
      - {series: 'maren_runtime_erasure_delay_seconds{runtime="level"}', values: 3600x30}
    alert_rule_test:
      - alertname: MarenHistorySpaceLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, runtime: growing}
            exp_annotations: {summary: The history will soon outgrow its share of the disk.}
      - alertname: MarenHistoryCut
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical, runtime: growing}
            exp_annotations: {summary: The node deletes rounds within the retention for lack of disk space.}
      - alertname: MarenErasureOverdue
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, runtime: growing}
            exp_annotations: {summary: Expired data has been on the disk for over two hours.}
  - interval: 1m
    input_series:
      - {series: 'maren_runtime_archive_failures_total{runtime="failing"}', values: 0+1x20}
      - {series: 'maren_runtime_archive_failures_total{runtime="recovered"}', values: 0x8 1x12}
      - {series: 'maren_runtime_archive_damaged{runtime="failing"}', values: 0x8 1x12}
      - {series: 'maren_runtime_archive_damaged{runtime="recovered"}', values: 1x4 0x16}
    alert_rule_test:
      - alertname: MarenArchiveStoreFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, runtime: failing}
            exp_annotations: {summary: Requests to the archive store keep failing.}
      - alertname: MarenArchiveDamaged
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, runtime: failing}
            exp_annotations: {summary: A part of the archive is missing or altered.}
