# docs/operations.md has a procedure for each alert.
groups:
  - name: maren-node
    rules:
      - alert: MarenNodeDown
        expr: up{job="maren"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: The node does not answer scrapes.}
      - alert: MarenNodeNotReady
        # A node that is starting, or that the registry gives no runtime, has no maren_ready.
        expr: >-
          (maren_ready == 0 unless (delta(maren_sync_restored_bytes[2m]) > 0 or delta(maren_runtime_backfill_round[2m]) < 0))
          or (up{job="maren"} == 1 unless on(job, instance) maren_ready)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: The node neither serves nor restores a checkpoint.}
      - alert: MarenNodeRestarting
        expr: changes(process_start_time_seconds{job="maren"}[15m]) > 3
        labels: {severity: critical}
        annotations: {summary: The node has restarted more than 3 times in 15 minutes.}
      - alert: MarenFileDescriptorsLow
        expr: process_open_fds{job="maren"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: The node uses over 80% of its file descriptors.}

  - name: maren-ledger
    rules:
      - alert: MarenChainStalled
        expr: changes(maren_ledger_height[1m]) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: The validator commits no block.}
      - alert: MarenEpochOverdue
        expr: maren_ledger_epoch_overdue_seconds > 300
        labels: {severity: warning}
        annotations: {summary: The beacon has no output and committees do not rotate.}

  - name: maren-runtime
    rules:
      - alert: MarenRuntimeHalted
        expr: maren_runtime_halted == 1
        labels: {severity: critical}
        annotations: {summary: The node's own execution contradicts a finalized round.}
      - alert: MarenSyncDiskFull
        expr: maren_sync_disk_full == 1
        labels: {severity: critical}
        annotations: {summary: A checkpoint sync waits for disk space.}
      - alert: MarenHistorySpaceLow
        expr: >-
          maren_runtime_history_bytes > maren_runtime_history_share_bytes / 2
          and predict_linear(maren_runtime_history_bytes[6h], 3 * 86400) > maren_runtime_history_share_bytes
          or maren_runtime_history_bytes > maren_runtime_history_share_bytes * 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: The history will soon outgrow its share of the disk.}
      - alert: MarenHistoryCut
        expr: increase(maren_runtime_history_cuts_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: The node deletes rounds within the retention for lack of disk space.}
      - alert: MarenErasureOverdue
        expr: maren_runtime_erasure_delay_seconds > 7200
        labels: {severity: warning}
        annotations: {summary: Expired data has been on the disk for over two hours.}
      - alert: MarenArchiveStoreFailing
        expr: increase(maren_runtime_archive_failures_total[3m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: Requests to the archive store keep failing.}
      - alert: MarenArchiveDamaged
        expr: maren_runtime_archive_damaged > 0
        labels: {severity: critical}
        annotations: {summary: A part of the archive is missing or altered.}
      - alert: MarenStorageDamaged
        expr: maren_storage_damage_total > 0
        labels: {severity: warning}
        annotations: {summary: The node has found damaged files since its start.}
      - alert: MarenRuntimeStalled
        expr: min_over_time(maren_runtime_pool_transactions[1m]) > 0 and changes(maren_runtime_finalized_round[1m]) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: Transactions are pending and no round is finalized.}
      - alert: MarenReplicaLagging
        expr: maren_runtime_finalized_round - maren_runtime_applied_round > 256 unless maren_sync_restored_bytes
        for: 2m
        labels: {severity: warning}
        annotations: {summary: The node is over 256 rounds behind.}
      - alert: MarenProposerUnstable
        expr: increase(maren_runtime_round_events_total{event="takeover-attempted"}[10m]) > 10
        labels: {severity: warning}
        annotations: {summary: The node has attempted over 10 takeovers in 10 minutes.}
      - alert: MarenRuntimeRefusing
        expr: rate(maren_runtime_refusals_total{code=~"REFUSAL_CODE_(OVERLOADED|NO_COMMITTEE)"}[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: The runtime is overloaded or has no committee.}
