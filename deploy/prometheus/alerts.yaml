# Pages are for broken promises. A reclaim, however large, is normal and alerts nobody.
# docs/operations.md says what to do about each alert.
groups:
  - name: ebb-pages
    rules:
      - alert: EbbLatencyPromiseBroken
        expr: max by (endpoint_name) (ebb_endpoint_promise{standing="broken"}) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Extra work has raised the p99 of {{ $labels.endpoint_name }} by over 10%.
      - alert: EbbExtraWorkAfterStop
        # The gates' own counters catch one that the controller cannot hear. It takes their last two scrapes.
        expr: |
          max(ebb_stopped) == 1
          and (sum(irate(ebb_gate_extra_cpu_seconds_total[5m]) and ebb_gate_extra_cpu_seconds_total) > 0
            or max(ebb_unstopped_gates) > 0
            or max(ebb_resource_extra_utilization_ratio) > 0.001)
        for: 2m30s
        labels: {severity: page}
        annotations:
          summary: Extra work is still running although it was stopped.
      - alert: EbbCapBroken
        # Use is a fading mean, which never quite reaches zero.
        expr: max by (cap) (ebb_cap_used_per_second) > 1.05 * max by (cap) (ebb_cap_limit_per_second) + 0.001
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Gates are drawing more than the cap {{ $labels.cap }} allows.
      - alert: EbbRecordsLost
        # Many at once, or some in each of three spans.
        expr: |
          sum(increase(ebb_client_records_dropped_total[5m])) > 100
          or sum(increase(ebb_client_records_dropped_total[5m])) > 0
            and sum(increase(ebb_client_records_dropped_total[5m] offset 5m)) > 0
            and sum(increase(ebb_client_records_dropped_total[5m] offset 10m)) > 0
        labels: {severity: page}
        annotations:
          summary: Clients have been dropping records that the ledger never acknowledged.
      - alert: EbbOutcomesRefused
        # Many that are refused for good, or most of those posted getting an error in each of two spans.
        expr: |
          sum(increase(ebb_http_outcomes_total{answer!~"recorded|duplicate|unanswered"}[5m]))
            > clamp_min(0.01 * sum(increase(ebb_http_outcomes_total[5m])), 100)
          or sum(increase(ebb_http_outcomes_total{answer="unanswered"}[5m])) > 0.5 * sum(increase(ebb_http_outcomes_total[5m]))
            and sum(increase(ebb_http_outcomes_total{answer="unanswered"}[5m] offset 5m)) > 0.5 * sum(increase(ebb_http_outcomes_total[5m] offset 5m))
        labels: {severity: page}
        annotations:
          summary: Outcomes that are posted over HTTP are not being recorded.
      - alert: EbbLedgerFull
        # A full follower refuses nothing while a majority votes without it.
        expr: |
          max(ebb_ledger_full and on (instance) ebb_member_leader{group="ledger"} == 1) == 1
          or avg(ebb_ledger_full) >= 0.5
          or max(ebb_ledger_full) == 1
            and sum(ebb_member_voting{group="ledger"} unless on (instance) ebb_ledger_full == 1) <= max(ebb_group_seats{group="ledger"}) / 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The ledger is refusing records for lack of disk.

  # These cost harvest or redundancy. Baseline is safe.
  - name: ebb-tickets
    rules:
      - alert: EbbNoLeader
        expr: max by (group) (ebb_member_leader) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The {{ $labels.group }} group has no leader.
      - alert: EbbGroupDown
        # A node that is down exports nothing, so the other rules cannot see a group that is wholly gone.
        expr: max by (group) (max_over_time(ebb_group_seats[7d])) unless max by (group) (ebb_group_seats)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: No node of the {{ $labels.group }} group can be scraped.
      - alert: EbbMemberDown
        # One more failure would stop a group of three.
        expr: sum by (group) (ebb_member_voting) < max by (group) (ebb_group_seats)
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: A node of the {{ $labels.group }} group has not voted for 30 minutes.
      - alert: EbbLedgerFilling
        expr: min(ebb_ledger_disk_left_seconds) < 7 * 86400 or max(ebb_ledger_full) == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: The ledger has under a week of disk left.
      - alert: EbbClientsWithoutLease
        expr: avg(ebb_client_lease_left_seconds == bool 0) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Over a tenth of the clients hold no lease, and run baseline only.
      - alert: EbbClientsWithoutDispatcher
        expr: sum(rate(ebb_client_requests_total{reason="no_dispatcher"}[5m])) > 0.1 * sum(rate(ebb_client_requests_total[5m]))
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Over a tenth of requests run no plan, because their client reaches no dispatcher.
      - alert: EbbPlanFailing
        expr: max by (plan) (ebb_plan_failing_ratio) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Over a tenth of the attempts of {{ $labels.plan }} fail.
      - alert: EbbCertificateExpiring
        expr: min(ebb_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A certificate has under two weeks left. Extra work and recording stop when it expires.
