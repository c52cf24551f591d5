# promtool test rules alerts_test.yml
#
# Each story lists all the alerts that fire, so a rule fails here by being silent
# and by being noisy. Every node named "well" must never raise any.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: any node
    interval: 15s
    input_series:
      - {series: 'up{job="halden", instance="well"}', values: 1x75 0x3 1}
      - {series: 'halden_head{instance="well"}', values: 0+15x80}
      - {series: 'halden_evidence{instance="well"}', values: 0x80}
      - {series: 'halden_clock_offset_seconds{instance="well"}', values: 0.3x80}
      - {series: 'up{job="halden", instance="ill"}', values: 1x60 0x19}
      - {series: 'halden_head{instance="ill"}', values: 0+15x60 900x19}
      - {series: 'halden_evidence{instance="ill"}', values: 0x79 1}
      - {series: 'halden_clock_offset_seconds{instance="ill"}', values: -3+0x80}
    promql_expr_test:
      - expr: &firing count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HaldenEvidence", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenDown", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenNotAdvancing", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenClockOff", instance="ill"}', value: 1}

  - name: disks
    interval: 1m
    input_series:
      - {series: 'halden_disk_until_full_seconds{instance="well"}', values: 4e7x300 2e6x119}
      - {series: 'halden_disk_free_bytes{instance="well"}', values: 2e10x420}
      - {series: 'halden_disk_until_full_seconds{instance="ill"}', values: 2e6x400 8e4x19}
      - {series: 'halden_disk_until_thinned_seconds{instance="well"}', values: 4e7x300 2e6x119}
      - {series: 'halden_disk_until_thinned_seconds{instance="ill"}', values: 2e6x420}
    promql_expr_test:
      - expr: *firing
        eval_time: 7h
        exp_samples:
          - {labels: '{alertname="HaldenDiskFilling", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenDiskNearlyFull", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenWitnessWillThin", instance="ill"}', value: 1}

  - name: rosters
    interval: 1m
    input_series:
      - {series: 'halden_witness_approval_wanted{instance="well"}', values: 0x17 1x2}
      - {series: 'halden_witness_consent_waiting{instance="well"}', values: 1x10 0x9}
      - {series: 'halden_witness_approval_wanted{instance="asked"}', values: 0x9 1x10}
      - {series: 'halden_witness_consent_waiting{instance="told"}', values: 0x9 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HaldenApprovalWanted", instance="asked"}', value: 1}
          - {labels: '{alertname="HaldenConsentWaiting", instance="told"}', value: 1}

  - name: witnesses
    interval: 15s
    input_series:
      - {series: 'halden_witness_able{instance="well"}', values: 1x78 0 0}
      - {series: 'halden_witness_pending_alarm{instance="well"}', values: 0x79 1}
      - {series: 'halden_witness_refusals_total{instance="well", reason="stale"}', values: 0x60 2x19}
      - {series: 'halden_witness_refusals_total{instance="well", reason="starting"}', values: 0+1x80}
      - {series: 'halden_witness_sync_seconds_sum{instance="well"}', values: 0+0.15x80}
      - {series: 'halden_witness_sync_seconds_count{instance="well"}', values: 0+15x80}
      - {series: 'halden_witness_counted{instance="well"}', values: 1x60 0x19}
      - {series: 'halden_witness_counted{instance="ill"}', values: 1x30 0x49}
      - {series: 'halden_witness_able{instance="ill"}', values: 0x80}
      - {series: 'halden_witness_pending_alarm{instance="ill"}', values: 0x70 1x9}
      - {series: 'halden_witness_refusals_total{instance="ill", reason="stale"}', values: 0+15x80}
      - {series: 'halden_witness_refusals_total{instance="ill", reason="fork"}', values: 0x79 1}
      - {series: 'halden_witness_sync_seconds_sum{instance="ill"}', values: 0+3x80}
      - {series: 'halden_witness_sync_seconds_count{instance="ill"}', values: 0+15x80}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HaldenWitnessCannotSign", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenWitnessNotCounted", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenStatementPending", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenWitnessRefusesStale", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenWitnessRefusedCheating", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenSlowDisk", instance="ill"}', value: 1}

  - name: a leader in trouble, and a standby whose figures do not count
    interval: 15s
    input_series:
      - {series: 'halden_authority_leading{instance="ill"}', values: 1x80}
      - {series: 'halden_authority_threshold{instance="ill"}', values: 1400x80}
      - {series: 'halden_authority_margin{instance="ill"}', values: 600x40 99x39}
      - {series: 'halden_authority_pending_seconds{instance="ill"}', values: 0x79 12}
      - {series: 'halden_authority_wait_seconds_count{instance="ill"}', values: 0+15x80}
      - {series: 'halden_authority_wait_seconds_bucket{instance="ill", le="3"}', values: 0+15x78 1184 1199}
      - {series: 'halden_authority_overdue_changes{instance="ill"}', values: 0x60 5+100x19}
      - {series: 'halden_authority_replicas{instance="ill"}', values: 3x80}
      - {series: 'halden_authority_replicas_in_touch{instance="ill"}', values: 2x80}
      - {series: 'halden_authority_zone_broken{instance="ill"}', values: 1x80}
      - {series: 'halden_authority_signatures_expire_timestamp_seconds{instance="ill"}', values: 86400x80}
      - {series: 'halden_authority_primary_behind_seconds{instance="ill"}', values: 0+15x80}
      - {series: 'halden_authority_primary_problem{instance="ill"}', values: 1x80}
      - {series: 'halden_authority_primary_false_transfers_total{instance="misled"}', values: 0x79 1}
      - {series: 'halden_authority_primary_behind_seconds{instance="well"}', values: 3x80}
      - {series: 'halden_authority_primary_problem{instance="well"}', values: 0x79 1}
      - {series: 'halden_authority_primary_false_transfers_total{instance="well"}', values: 0x80}
      - {series: 'halden_authority_fit{instance="ill"}', values: 0x80}
      - {series: 'halden_authority_witnesses{instance="ill", state="lying"}', values: 0x79 1}
      - {series: 'halden_authority_leading{instance="well"}', values: 0x80}
      - {series: 'halden_authority_threshold{instance="well"}', values: 1400x80}
      - {series: 'halden_authority_margin{instance="well"}', values: 0x80}
      - {series: 'halden_authority_pending_seconds{instance="well"}', values: 0x79 12}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HaldenStalled", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenLateStatements", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenChangesOverdue", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenThinMargin", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenReplicaMissing", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenReplicaUnfit", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenBehindPrimary", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenPrimaryProblem", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenPrimaryProblem", instance="misled"}', value: 1}
          - {labels: '{alertname="HaldenSignaturesExpire", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenZoneBroken", instance="ill"}', value: 1}
          - {labels: '{alertname="HaldenWitnessLying", instance="ill"}', value: 1}

  - name: a quarter of the witnesses are gone, which is no alarm; then the leader goes
    interval: 15s
    input_series:
      - {series: 'halden_authority_leading{instance="well"}', values: 1x80 0x8}
      - {series: 'halden_authority_threshold{instance="well"}', values: 1400x80}
      - {series: 'halden_authority_margin{instance="well"}', values: 100x80}
      - {series: 'halden_authority_pending_seconds{instance="well"}', values: 0.4x80}
      - {series: 'halden_authority_wait_seconds_count{instance="well"}', values: 0+15x80}
      - {series: 'halden_authority_wait_seconds_bucket{instance="well", le="3"}', values: 0+15x80}
      - {series: 'halden_authority_wait_seconds_bucket{instance="well", le="0.3"}', values: 0+5x80}
      - {series: 'halden_authority_overdue_changes{instance="well"}', values: 0x76 9000x3}
      - {series: 'halden_authority_replicas{instance="well"}', values: 3x80}
      - {series: 'halden_authority_replicas_in_touch{instance="well"}', values: 3x80}
      - {series: 'halden_authority_zone_broken{instance="well"}', values: 0x80}
      - {series: 'halden_authority_signatures_expire_timestamp_seconds{instance="well"}', values: 604800x80}
      - {series: 'halden_authority_fit{instance="well"}', values: 1x80}
      - {series: 'halden_authority_witnesses{instance="well", state="lying"}', values: 0x80}
      - {series: 'halden_authority_witnesses{instance="well", state="absent"}', values: 500x80}
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - expr: *firing
        eval_time: 22m
        exp_samples:
          - {labels: '{alertname="HaldenNoLeader"}', value: 1}

  - name: each replica has a label of its own; one leads, and then none
    interval: 15s
    input_series:
      - {series: 'halden_authority_leading{job="halden", instance="a", site="oslo"}', values: 1x20 0x20}
      - {series: 'halden_authority_leading{job="halden", instance="b", site="bern"}', values: 0x41}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="HaldenNoLeader"}', value: 1}

  - name: every replica dies
    interval: 15s
    input_series:
      - {series: 'up{job="halden", instance="a"}', values: 1x20 0x100}
      - {series: 'halden_authority_leading{job="halden", instance="a"}', values: 1x20 stale}
      - {series: 'up{job="halden", instance="b"}', values: 1x60 0x60}
      - {series: 'halden_authority_leading{job="halden", instance="b"}', values: 0x20 1x39 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="HaldenDown", instance="a"}', value: 1}
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="HaldenDown", instance="a"}', value: 1}
          - {labels: '{alertname="HaldenDown", instance="b"}', value: 1}
          - {labels: '{alertname="HaldenNoLeader"}', value: 1}
