# promtool test rules deploy/prometheus/alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 30s

tests:
  - name: a broken promise pages until it is mended; one that is kept, not yet known, waived or broken for a moment does not
    interval: 30s
    input_series:
      - {series: 'ebb_endpoint_promise{endpoint="metrics", endpoint_name="harmed", standing="broken"}', values: 0x9 1x19 0x10}
      - {series: 'ebb_endpoint_promise{endpoint="metrics", endpoint_name="harmed", standing="not_yet_known"}', values: 1x9 0x19 1x10}
      - {series: 'ebb_endpoint_promise{endpoint="metrics", endpoint_name="moment", standing="broken"}', values: 0x12 1x2 0x24}
      - {series: 'ebb_endpoint_promise{endpoint="metrics", endpoint_name="well", standing="broken"}', values: 0x40}
      - {series: 'ebb_endpoint_promise{endpoint="metrics", endpoint_name="well", standing="kept"}', values: 1x40}
      - {series: 'ebb_endpoint_promise{endpoint="metrics", endpoint_name="new", standing="not_yet_known"}', values: 1x40}
      - {series: 'ebb_endpoint_promise{endpoint="metrics", endpoint_name="patient", standing="waived"}', values: 1x40}
    alert_rule_test:
      - {eval_time: 6m30s, alertname: EbbLatencyPromiseBroken, exp_alerts: []}
      - eval_time: 7m30s
        alertname: EbbLatencyPromiseBroken
        exp_alerts:
          - exp_labels: {severity: page, endpoint_name: harmed}
            exp_annotations: {summary: Extra work has raised the p99 of harmed by over 10%.}
      - {eval_time: 15m30s, alertname: EbbLatencyPromiseBroken, exp_alerts: []}

  - name: a mass reclaim alerts nobody
    interval: 30s
    input_series:
      - {series: ebb_stopped, values: 0x80}
      - {series: 'ebb_resource_gates{pool="ranker"}', values: 600x10 0x69}
      - {series: 'ebb_resource_extra_utilization_ratio{pool="ranker"}', values: 0.9x10 0x69}
      - {series: 'ebb_endpoint_promise{endpoint_name="home", standing="broken"}', values: 0x80}
      - {series: 'ebb_gate_extra_cpu_seconds_total{instance="replica"}', values: 0+30x10 stale}
      - {series: 'ebb_gate_reclaiming{instance="replica"}', values: 0x9 1 stale}
      - {series: 'up{instance="replica"}', values: 1x10 0x69}
      - {series: ebb_coverage_ratio, values: 0.4x10 0x69}
      - {series: ebb_client_lease_left_seconds, values: 3x80}
      - {series: ebb_client_records_dropped_total, values: 0x80}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[40m])', eval_time: 40m, exp_samples: []}

  - name: a stop that takes effect is silent
    interval: 30s
    input_series:
      - {series: ebb_stopped, values: 0x9 1x20}
      - {series: ebb_gate_extra_cpu_seconds_total, values: 0+30x10 300x19}
      - {series: ebb_resource_extra_utilization_ratio, values: 0.5x10 0x19}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[15m])', eval_time: 15m, exp_samples: []}

  - name: one gate that works on after a stop pages, unseen by the controller
    interval: 30s
    input_series:
      - {series: ebb_stopped, values: 0x9 1x20}
      - {series: 'ebb_gate_extra_cpu_seconds_total{instance="a"}', values: 0+30x10 300x19}
      - {series: 'ebb_gate_extra_cpu_seconds_total{instance="b"}', values: 0+30x30}
      - {series: ebb_resource_extra_utilization_ratio, values: 0.5x10 0x19}
    alert_rule_test:
      - eval_time: 8m
        alertname: EbbExtraWorkAfterStop
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Extra work is still running although it was stopped.}

  - name: a call that hangs through a stop pages, though no gate is scraped
    interval: 30s
    input_series:
      - {series: ebb_stopped, values: 0x9 1x20}
      - {series: ebb_unstopped_gates, values: 0x9 1x20}
    alert_rule_test:
      - eval_time: 8m
        alertname: EbbExtraWorkAfterStop
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Extra work is still running although it was stopped.}

  - name: a broken cap pages and a full one does not
    interval: 30s
    input_series:
      - {series: 'ebb_cap_limit_per_second{cap="broken"}', values: 1000x10}
      - {series: 'ebb_cap_used_per_second{cap="broken"}', values: 1200x10}
      - {series: 'ebb_cap_limit_per_second{cap="full"}', values: 1000x10}
      - {series: 'ebb_cap_used_per_second{cap="full"}', values: 1000x10}
    alert_rule_test:
      - eval_time: 3m
        alertname: EbbCapBroken
        exp_alerts:
          - exp_labels: {severity: page, cap: broken}
            exp_annotations: {summary: Gates are drawing more than the cap broken allows.}

  - name: records dropped for long page, and one blip does not
    interval: 30s
    input_series:
      - {series: ebb_client_records_dropped_total, values: 0x3 5x35 5+10x40}
      - {series: ebb_ledger_full, values: 0x39 1x40}
    alert_rule_test:
      - {eval_time: 13m, alertname: EbbRecordsLost, exp_alerts: []}
      - {eval_time: 13m, alertname: EbbLedgerFull, exp_alerts: []}
      - eval_time: 35m
        alertname: EbbRecordsLost
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Clients have been dropping records that the ledger never acknowledged.}
      - eval_time: 35m
        alertname: EbbLedgerFull
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: The ledger is refusing records for lack of disk.}

  - name: a sick control plane files tickets, and a failover does not
    interval: 1m
    input_series:
      - {series: 'ebb_member_leader{group="controller",instance="a"}', values: 1x4 0x65}
      - {series: 'ebb_member_leader{group="controller",instance="b"}', values: 0x5 1x64}
      - {series: 'ebb_member_voting{group="controller",instance="a"}', values: 1x70}
      - {series: 'ebb_member_voting{group="controller",instance="b"}', values: 1x70}
      - {series: 'ebb_group_seats{group="controller",instance="a"}', values: 2x70}
      - {series: 'ebb_member_leader{group="ledger",instance="c"}', values: 0x70}
      - {series: 'ebb_member_voting{group="ledger",instance="c"}', values: 1x70}
      - {series: 'ebb_group_seats{group="ledger",instance="c"}', values: 3x70}
      - {series: ebb_ledger_disk_left_seconds, values: 259200x70}
      - {series: 'ebb_client_lease_left_seconds{instance="x"}', values: 0x70}
      - {series: 'ebb_client_lease_left_seconds{instance="y"}', values: 3x70}
    promql_expr_test:
      - expr: count by (alertname, group, severity) (count_over_time(ALERTS{alertstate="firing"}[65m]))
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="EbbNoLeader",group="ledger",severity="ticket"}', value: 1}
          - {labels: '{alertname="EbbMemberDown",group="ledger",severity="ticket"}', value: 1}
          - {labels: '{alertname="EbbLedgerFilling",severity="ticket"}', value: 1}
          - {labels: '{alertname="EbbClientsWithoutLease",severity="ticket"}', value: 1}

  - name: a group that is wholly gone files a ticket until it returns, and a restart does not
    interval: 1m
    input_series:
      - {series: 'ebb_group_seats{group="ledger",instance="a"}', values: 3x4 stale _x1500 3x10}
      - {series: 'ebb_group_seats{group="ledger",instance="b"}', values: 3x4 stale}
      - {series: 'ebb_group_seats{group="controller",instance="c"}', values: 1x4 stale _x2 1x1510}
    promql_expr_test:
      - expr: count by (group) (count_over_time(ALERTS{alertname="EbbGroupDown",alertstate="firing"}[15m]))
        eval_time: 15m
        exp_samples: [{labels: '{group="ledger"}', value: 1}]
      - expr: count by (group) (ALERTS{alertname="EbbGroupDown",alertstate="firing"})
        eval_time: 25h
        exp_samples: [{labels: '{group="ledger"}', value: 1}]
      - {expr: 'ALERTS{alertname="EbbGroupDown"}', eval_time: 25h10m, exp_samples: []}

  - name: lasting failures and a lasting want of dispatchers file tickets, and brief ones do not
    interval: 1m
    input_series:
      - {series: 'ebb_plan_failing_ratio{plan="deep"}', values: 0x4 1x2 0x22 1x20}
      - {series: 'ebb_plan_failing_ratio{plan="heavy"}', values: 0.01x50}
      - {series: 'ebb_client_requests_total{reason="enhanced"}', values: 0+1000x50}
      - {series: 'ebb_client_requests_total{reason="no_dispatcher"}', values: 0x4 900x24 900+1000x20}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[29m])', eval_time: 29m, exp_samples: []}
      - expr: count by (alertname, plan) (ALERTS{alertstate="firing",severity="ticket"})
        eval_time: 48m
        exp_samples:
          - {labels: '{alertname="EbbPlanFailing",plan="deep"}', value: 1}
          - {labels: '{alertname="EbbClientsWithoutDispatcher"}', value: 1}

  - name: a large loss pages however short, and a closed cap or one full follower does not
    interval: 1m
    input_series:
      - {series: ebb_client_records_dropped_total, values: 0x3 3000+3000x2 9000x10}
      - {series: 'ebb_cap_limit_per_second{cap="closed"}', values: 0x16}
      - {series: 'ebb_cap_used_per_second{cap="closed"}', values: 2e-17x16}
      - {series: 'ebb_ledger_full{instance="a"}', values: 1x16}
      - {series: 'ebb_ledger_full{instance="b"}', values: 0x16}
      - {series: 'ebb_ledger_full{instance="c"}', values: 0x16}
      - {series: 'ebb_member_leader{group="ledger",instance="b"}', values: 1x16}
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing",severity="page"}[16m]))
        eval_time: 16m
        exp_samples: [{labels: '{alertname="EbbRecordsLost"}', value: 1}]

  - name: with a scrape a minute, work after a stop pages, and a gate that stopped or has gone does not
    interval: 1m
    input_series:
      - {series: ebb_stopped, values: 0x4 1x25}
      - {series: 'ebb_gate_extra_cpu_seconds_total{instance="stopped"}', values: 0+60x6 360x23}
      - {series: 'ebb_gate_extra_cpu_seconds_total{instance="gone"}', values: 0+60x5 stale}
      - {series: 'ebb_gate_extra_cpu_seconds_total{instance="stray"}', values: 0x19 60+60x10}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[19m])', eval_time: 19m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{alertname="EbbExtraWorkAfterStop"}', value: 1}]

  - name: one full node of five pages once no majority can do without it
    interval: 1m
    input_series:
      - {series: 'ebb_group_seats{group="ledger",instance="a"}', values: 5x20}
      - {series: 'ebb_member_leader{group="ledger",instance="a"}', values: 1x20}
      - {series: 'ebb_member_voting{group="ledger",instance="a"}', values: 1x20}
      - {series: 'ebb_member_voting{group="ledger",instance="b"}', values: 1x20}
      - {series: 'ebb_member_voting{group="ledger",instance="c"}', values: 1x20}
      - {series: 'ebb_member_voting{group="ledger",instance="d"}', values: 1x9 stale}
      - {series: 'ebb_ledger_full{instance="a"}', values: 0x20}
      - {series: 'ebb_ledger_full{instance="b"}', values: 0x20}
      - {series: 'ebb_ledger_full{instance="c"}', values: 1x15 0x4}
      - {series: 'ebb_ledger_full{instance="d"}', values: 0x9 stale}
    promql_expr_test:
      - {expr: 'ALERTS{severity="page"}', eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 13m
        exp_samples: [{labels: '{alertname="EbbLedgerFull"}', value: 1}]
      - {expr: 'ALERTS{severity="page"}', eval_time: 17m, exp_samples: []}

  - name: posted outcomes page if many are refused or the ledger stays away, and not for a few late ones or a failover
    interval: 1m
    input_series:
      - {series: 'ebb_http_outcomes_total{answer="recorded"}', values: 0+10000x39 390000x20}
      - {series: 'ebb_http_outcomes_total{answer="past_horizon"}', values: 0+50x39 1950x20}
      - {series: 'ebb_http_outcomes_total{answer="forged"}', values: 0x19 5000x40}
      - {series: 'ebb_http_outcomes_total{answer="unanswered"}', values: 0x4 3000x4 6000x29 16000+10000x20}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[19m])', eval_time: 19m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 21m
        exp_samples: [{labels: '{alertname="EbbOutcomesRefused"}', value: 1}]
      - {expr: 'count_over_time(ALERTS[15m])', eval_time: 44m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 50m
        exp_samples: [{labels: '{alertname="EbbOutcomesRefused"}', value: 1}]

  - name: a certificate makes a ticket two weeks before it expires, until it is renewed
    interval: 1m
    input_series:
      - {series: 'ebb_certificate_expiry_timestamp_seconds{instance="a"}', values: 7776000x30}
      - {series: 'ebb_certificate_expiry_timestamp_seconds{instance="b"}', values: 1209900x20 7776000x9}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples: [{labels: '{alertname="EbbCertificateExpiring"}', value: 1}]
      - {expr: ALERTS, eval_time: 23m, exp_samples: []}
