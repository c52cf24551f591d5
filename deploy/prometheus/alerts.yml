# Alert rules for witnesses and replicas: see docs/monitoring.md. They expect the
# nodes to be scraped as the job "halden", every 15 seconds or more often.
groups:
  - name: halden-node
    rules:
      - alert: HaldenEvidence
        expr: halden_evidence > 0
        labels: {severity: critical}
        annotations:
          summary: There is proof that the authority's key has cheated.
          action: Save /evidence from this node, check it with halden verify, and publish it.
      - alert: HaldenDown
        expr: up{job="halden"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The node does not answer.
          action: Start it, or look for a stuck disk.
      # For an interval of well under a minute.
      - alert: HaldenNotAdvancing
        expr: changes(halden_head[1m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node has seen no new statement for two minutes.
          action: Compare its head with the authority's. If that stands still too, the network has stalled.
      - alert: HaldenClockOff
        expr: abs(halden_clock_offset_seconds) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The clock is off. At five seconds, nothing is signed.
          action: Check that it is synchronized.
      # A new log's pace is that of its first minutes, which one batch can distort.
      - alert: HaldenDiskFilling
        expr: halden_disk_until_full_seconds / 86400 < 30
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: 'The disk will be full in {{ $value | printf "%.0f" }} days.'
          action: Make room, or limit the node's history with [keep] in its configuration.
      - alert: HaldenWitnessWillThin
        expr: halden_disk_until_thinned_seconds / 86400 < 30
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: 'In {{ $value | printf "%.0f" }} days the witness begins to delete old history that is not its share.'
          action: Make room if it should keep everything. Otherwise do nothing, since it goes on signing.
      - alert: HaldenDiskNearlyFull
        expr: halden_disk_until_full_seconds / 86400 < 2 or halden_disk_free_bytes < 256 * 1024 * 1024
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The disk will be full within two days, and the node will then stop signing.
          action: Make room now. Pruning needs room for one more copy of the zone.

  - name: halden-witness
    rules:
      - alert: HaldenWitnessCannotSign
        expr: halden_witness_able == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The witness cannot sign.
          action: halden status says why.
      - alert: HaldenWitnessNotCounted
        expr: halden_witness_counted == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The witness is not in the full certificates, so clients that depend on it are standing still.
          action: See halden status. If the witness signs, its pieces are lost or over a second late, or the authority leaves them out.
      - alert: HaldenApprovalWanted
        expr: halden_witness_approval_wanted == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The authority has proposed a roster, and your approval is wanted.
          action: halden status says what would change. Read halden roster proposal, and then approve or object.
      - alert: HaldenConsentWaiting
        expr: halden_witness_consent_waiting == 1
        for: 5m
        labels: {severity: info}
        annotations:
          summary: The authority has proposed a roster, which your standing consent will approve.
          action: halden status says what would change, and when. Do nothing, or run halden roster object.
      - alert: HaldenStatementPending
        expr: halden_witness_pending_alarm == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A statement that the witness knows of has no certificate.
          action: Either too few witnesses are up, this one is cut off, or the authority is withholding it.
      - alert: HaldenWitnessRefusesStale
        expr: rate(halden_witness_refusals_total{reason="stale"}[2m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The witness keeps refusing stamps for their time.
          action: Check its clock. If that is right, the authority's is not.
      - alert: HaldenWitnessRefusedCheating
        expr: increase(halden_witness_refusals_total{reason=~"fork|hidden_change|malformed|signed_another"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The witness refused a statement that an honest authority does not propose.
          action: Keep its log and its data folder, and look at /evidence.
      - alert: HaldenSlowDisk
        expr: rate(halden_witness_sync_seconds_sum[5m]) / rate(halden_witness_sync_seconds_count[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A sync takes over 100 ms, so the pieces of this witness come too late for the threshold.
          action: Give its data folder a faster or a quieter disk.

  - name: halden-authority
    rules:
      # A replica that is down has no series, and counts as one that does not lead.
      # The replicas may differ in any label, so give each authority a job of its own.
      - alert: HaldenNoLeader
        expr: >
          max by (job) (
            halden_authority_leading or (0 * last_over_time(halden_authority_leading[7d]) and on (job, instance) up == 0)
          ) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No replica leads.
          action: One replica that reaches a threshold of witnesses is enough. halden doctor says what each lacks.
      - alert: HaldenStalled
        expr: halden_authority_pending_seconds > 10 and halden_authority_leading == 1
        labels: {severity: critical}
        annotations:
          summary: A statement has waited ten seconds for its certificate.
          action: The status page shows which witnesses are absent.
      # Prometheus 3 spells the bound 3.0.
      - alert: HaldenLateStatements
        expr: >
          increase(halden_authority_wait_seconds_count[5m])
          > ignoring (le) increase(halden_authority_wait_seconds_bucket{le=~"3|3.0"}[5m])
          and halden_authority_leading == 1
        labels: {severity: warning}
        annotations:
          summary: A statement took over three seconds.
          action: Look at the margin, at replaced relays and at changes of leader.
      - alert: HaldenChangesOverdue
        expr: avg_over_time(clamp_max(halden_authority_overdue_changes, 1)[5m:]) > 0.5 and halden_authority_leading == 1
        labels: {severity: warning}
        annotations:
          summary: Changes have waited over three seconds for most of five minutes, though ticks may be on time.
          action: They come faster than they reach the witnesses, or wait behind large ones. See halden status, and check the leader's link.
      # 100 at a threshold of 1,400.
      - alert: HaldenThinMargin
        expr: halden_authority_margin < halden_authority_threshold / 14 and halden_authority_leading == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Few more witnesses can be lost before publishing stops.
          action: "The status page shows which are absent: call their operators."
      - alert: HaldenReplicaMissing
        expr: halden_authority_replicas_in_touch < halden_authority_replicas
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: This replica does not hear all the others.
          action: halden status says which.
      - alert: HaldenReplicaUnfit
        expr: halden_authority_fit == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: This replica could not take over.
          action: halden status says why.
      - alert: HaldenBehindPrimary
        expr: halden_authority_primary_behind_seconds > 300
        labels: {severity: critical}
        annotations:
          summary: The log may have lacked the hidden primary's newest version for five minutes. If all replicas say so, the zone is frozen.
          action: halden status says why, and this replica's log has the details.
      - alert: HaldenPrimaryProblem
        expr: min_over_time(halden_authority_primary_problem[1m]) == 1 or increase(halden_authority_primary_false_transfers_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: The hidden primary is out of reach, its version is refused, or its IXFR was false.
          action: halden status says which, and this replica's log has the details.
      - alert: HaldenSignaturesExpire
        expr: halden_authority_signatures_expire_timestamp_seconds - time() < 48 * 3600
        labels: {severity: warning}
        annotations:
          summary: DNSSEC signatures of the published zone expire within two days, or have expired.
          action: Have the zone's signer sign it again, and check that its versions get in.
      - alert: HaldenZoneBroken
        expr: halden_authority_zone_broken == 1
        labels: {severity: critical}
        annotations:
          summary: The published zone does not verify.
          action: halden status says why. Send the signer's whole zone.
      - alert: HaldenWitnessLying
        expr: halden_authority_witnesses{state="lying"} > 0
        labels: {severity: warning}
        annotations:
          summary: A witness was caught sending wrong pieces or reports. They are left out.
          action: "The status page shows which: tell its operator."
