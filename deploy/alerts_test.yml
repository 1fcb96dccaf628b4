# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a lost leader pages once, and not once for each box
    interval: 1m
    input_series:
      - &watched {series: 'tidewater_findings_known{instance="trusted"}', values: 1x400}
      - {series: 'tidewater_ledger_leader{instance="a"}', values: 1 0x30}
      - {series: 'tidewater_ledger_fresh{instance="a"}', values: 1 0x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="TidewaterNoLeader"}', value: 1}]

  - name: a region without the leader pages for nothing, and still tells of a box that is out of touch
    interval: 1m
    input_series:
      - *watched
      - {series: 'tidewater_ledger_leader{instance="a"}', values: 0x30}
      - {series: 'tidewater_ledger_fresh{instance="a"}', values: 1x30}
      - {series: 'tidewater_ledger_leader{instance="b"}', values: 0x30}
      - {series: 'tidewater_ledger_fresh{instance="b"}', values: 1x10 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="TidewaterBoxOutOfTouch"}', value: 1}]

  - name: a repair pages only if it does not end
    interval: 1m
    input_series:
      - *watched
      - {series: 'tidewater_floor_copies_short{instance="a"}', values: 40 20 0x10 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="TidewaterBelowFloor"}', value: 1}]

  - name: a restarted voter pages only if it stays without its vote
    interval: 1m
    input_series:
      - *watched
      - {series: 'tidewater_ledger_vote_withheld{instance="a"}', values: 1 0x5 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="TidewaterVoteWithheld"}', value: 1}]

  - name: too few voters page only if they stay so
    interval: 1m
    input_series:
      - *watched
      - {series: 'tidewater_ledger_voters{instance="a"}', values: 1x4 3x5 2x15}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 23m
        exp_samples: [{labels: '{alertname="TidewaterTooFewVoters"}', value: 1}]

  - name: a clock raises a ticket only if it stays wrong
    interval: 1m
    input_series:
      - *watched
      - {series: 'tidewater_clock_wrong{instance="a"}', values: 1 1 0x10 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="TidewaterClockWrong"}', value: 1}]

  - name: two ledgers page, whether or not they have met
    interval: 1m
    input_series:
      - *watched
      - {series: 'tidewater_ledger_leader{instance="a"}', values: 1x60}
      - {series: 'tidewater_ledger_leader{instance="b"}', values: 1x15 0x45}
      - {series: 'tidewater_ledger_rival{instance="c"}', values: 0x30 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="TidewaterTwoLedgers"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{alertname="TidewaterTwoLedgers"}', value: 1}]

  - name: versions that stay unkept raise one ticket, and so does a holder that lies
    interval: 1m
    input_series:
      - *watched
      - {series: 'tidewater_versions_unkept{instance="a"}', values: 3x90}
      - {series: 'tidewater_versions_unkept{instance="b"}', values: 4x90}
      - {series: 'tidewater_holders_distrusted{instance="a"}', values: 1x20 0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="TidewaterHolderLies"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="TidewaterVersionsUnkept"}', value: 1}]

  - name: a sick disk raises a ticket
    interval: 1m
    input_series:
      - *watched
      - {series: 'tidewater_disk_sick{instance="a"}', values: 0 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="TidewaterDiskSick"}', value: 1}]

  - name: a certificate raises one ticket for all its boxes and pages on its last day, and plain HTTP does neither
    interval: 1m
    input_series:
      - *watched
      - {series: 'tidewater_https_certificate_expiry_timestamp_seconds{instance="plain"}', values: 0x400}
      - {series: 'tidewater_https_certificate_expiry_timestamp_seconds{instance="a"}', values: 9000000x100 900000x100 90000x200}
      - {series: 'tidewater_https_certificate_expiry_timestamp_seconds{instance="b"}', values: 9000000x100 900000x300}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 190m
        exp_samples: [{labels: '{alertname="TidewaterHTTPSCertificateExpiring"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 230m
        exp_samples: [{labels: '{alertname="TidewaterHTTPSCertificateLastDay"}', value: 1}]

  - name: a venue that is cut off pages once, by its name, within a minute of its finding
    interval: 15s
    input_series:
      - *watched
      - {series: 'tidewater_finding{instance="a", kind="cut-off", severity="critical", site="quay"}', values: _x3 1x80}
      - {series: 'tidewater_finding{instance="b", kind="cut-off", severity="critical", site="quay"}', values: _x3 1x80}
      - {series: 'tidewater_finding{instance="a", kind="cut-off", severity="critical", site="blink"}', values: _x3 1 stale}
      - {series: 'tidewater_finding{instance="a", kind="silent", severity="critical", site="mall"}', values: 1x80}
      - {series: 'tidewater_finding{instance="a", kind="lost", severity="critical"}', values: 1x80}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="TidewaterSiteCutOff", site="quay"}', value: 1}]
      - expr: count by (kind) (ALERTS{alertstate="firing", alertname="TidewaterCriticalFinding"})
        eval_time: 15m
        exp_samples: [{labels: '{kind="lost"}', value: 1}]

  - name: losing sight of the network pages
    interval: 1m
    input_series:
      - {series: 'tidewater_findings_known{instance="a"}', values: 0 1x9 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="TidewaterUnwatched"}', value: 1}]

  - name: one box that is stolen or behind can't silence what the trusted boxes have found
    interval: 1m
    input_series:
      - *watched
      - {series: 'tidewater_ledger_voters{instance="thief"}', values: 5x30}
      - {series: 'tidewater_ledger_fresh{instance="thief"}', values: 1x30}
      - {series: 'tidewater_finding{instance="a", kind="too-few-voters", severity="critical"}', values: 1x30}
      - {series: 'tidewater_finding{instance="a", kind="two-ledgers", severity="critical"}', values: 1x30}
      - {series: 'tidewater_finding{instance="a", kind="no-leader", severity="critical"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TidewaterNoLeader"}', value: 1}
          - {labels: '{alertname="TidewaterTooFewVoters"}', value: 1}
          - {labels: '{alertname="TidewaterTwoLedgers"}', value: 1}
