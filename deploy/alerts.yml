# Prometheus alert rules for a Tidewater network. prometheus.yml has the job that they need.
# A single box that is down is normal and pages nobody: its copies are replaced, and its readers fail over.
groups:
  - name: tidewater-findings
    interval: 10s
    rules:
      # A site that is cut off can't be scraped, so the trusted boxes speak for it. Each has the same findings.
      - alert: TidewaterSiteCutOff
        expr: max by (site) (tidewater_finding{kind="cut-off"}) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} is cut off or down. Boxes that are running serve what they have."
          action: Check its uplink and its power. `tidewater status` says more.

      # The kinds that are left out have alerts of their own.
      - alert: TidewaterCriticalFinding
        expr: max by (kind, site) (tidewater_finding{severity="critical", kind!~"cut-off|silent|sick-disk|no-leader|two-ledgers|too-few-voters"}) == 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Riders or publishers feel a fault: {{ $labels.kind }} {{ $labels.site }}"
          action: "`tidewater status` says what it is, and what to do. `tidewater logs BOX` may say why."

      - alert: TidewaterUnwatched
        expr: absent(tidewater_findings_known == 1)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No trusted box says what is wrong with the network, so the other alerts may not fire.
          action: Check that Prometheus reaches a trusted box's admin port, and that its token is still good.

  - name: tidewater
    rules:
      - alert: TidewaterBelowFloor
        expr: sum(tidewater_floor_copies_short) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: Some versions have lacked three boxes in two sites for longer than a repair takes.
          action: Run `tidewater status`. Bring back silent boxes, or add disk if the others are full.

      # By news of a leader, since the leader itself may be in a region that this server doesn't scrape.
      - alert: TidewaterNoLeader
        expr: max(tidewater_ledger_fresh) == 0 or max(tidewater_finding{kind="no-leader"}) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No box here has news from a leader of the ledger. Reads go on, but nothing can be published here.
          action: Bring back most of the voters that `tidewater status` lists, or the links to them.

      - alert: TidewaterTwoLedgers
        expr: sum(tidewater_ledger_leader) > 1 or sum(tidewater_ledger_rival) > 0 or max(tidewater_finding{kind="two-ledgers"}) == 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: The boxes keep two different ledgers, so they disagree on what is published.
          action: Stop publishing. `tidewater status` names the boxes; docs/guides/recovery.md says how to give one ledger up. Empty no disk.

      - alert: TidewaterRecoveryUnconfirmed
        expr: max(tidewater_ledger_releases_held) == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: A recovery or a restore has not been confirmed, so no rule, expiry or quota frees any disk.
          action: Give again any order that may have been lost, and then run `tidewater confirm-recovery`.

      - alert: TidewaterTooFewVoters
        expr: max(tidewater_ledger_voters) < 3 or max(tidewater_finding{kind="too-few-voters"}) == 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: The ledger has fewer than three voters. It takes no writes, or stops with the loss of any one of them.
          action: Join trusted boxes, with `tidewater invite --trusted`, until three run in at least two sites.

      - alert: TidewaterVoteWithheld
        expr: tidewater_ledger_vote_withheld == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is a voter that restarted and has not got its vote back. Its disk counts as lost."
          action: Restart no other voter. Bring back the silent ones, and see `waiting_for` in its `tidewater status --json`.

      - alert: TidewaterReadsRefused
        expr: |
          sum(rate(tidewater_reads_refused_total[5m]))
            > 0.001 * sum(rate(tidewater_read_wait_seconds_count[5m]))
        for: 10m
        labels: {severity: page}
        annotations:
          summary: More than one read in a thousand is refused.
          action: Run `tidewater status`, and look for a site that is cut off.

      - alert: TidewaterWritesFailing
        expr: sum(rate(tidewater_writes_failed_total[5m])) > 0.05 * sum(rate(tidewater_write_seconds_count[5m]))
        for: 10m
        labels: {severity: page}
        annotations:
          summary: More than one publish in twenty can't be saved.
          action: Publish with `tidewater put`. The refusal says whether disks or boxes are lacking.

      - alert: TidewaterReadsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tidewater_read_wait_seconds_bucket[10m]))) > 0.064
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: One read in a hundred waits over 64 ms for its first bytes.
          action: See whether floor copies have left demand copies too little disk, or an uplink is full.

      - alert: TidewaterDiskSick
        expr: tidewater_disk_sick == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The file system of {{ $labels.instance }} is full or read-only, or gives errors."
          action: "`tidewater status` names the error. Mend what the error names: room, permissions or the mount. Only if the disk itself is failing, replace it and start the box empty."

      - alert: TidewaterVersionsUnkept
        expr: sum(tidewater_versions_unkept) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} versions lack copies on trusted boxes in two sites, where no thief can reach them."
          action: If the count is falling, the trusted boxes are still filling. Otherwise give them more disk, as docs/guides/install.md says.

      - alert: TidewaterHolderLies
        expr: max(tidewater_holders_distrusted) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A box has claimed floor copies, and could not show them.
          action: "`tidewater status` names it. If it may have been stolen, run `tidewater revoke`."

      - alert: TidewaterDisksFilling
        expr: |
          sum(predict_linear(tidewater_disk_used_bytes{kind="floor"}[1d], 14 * 86400))
            > 0.8 * sum(tidewater_disk_limit_bytes)
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: Within two weeks, floor copies will take four fifths of the network's disk.
          action: Set a rule with `tidewater retain`, or add boxes.

      - alert: TidewaterBoxDown
        expr: up{job="tidewater"} == 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has been down for an hour."
          action: Start it again. If it is gone for good, or stolen, run `tidewater revoke`.

      - alert: TidewaterBoxOutOfTouch
        expr: tidewater_ledger_fresh == 0 and on () max(tidewater_ledger_fresh) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} hears nothing of new versions, and serves old ones marked stale."
          action: Check its site's uplink, and that its peer port can be reached.

      - alert: TidewaterDiskCorrupting
        expr: increase(tidewater_floor_corrupt_total[1d]) > 2
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps finding corrupt copies on its disk."
          action: Run `tidewater drain` on it, and replace the disk.

      - alert: TidewaterClockWrong
        expr: tidewater_clock_wrong == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is over 30 s from the voters'. It goes by theirs meanwhile."
          action: Mend its time service. `tidewater status` says how far out it is.

      - alert: TidewaterCertificateNotRenewed
        expr: tidewater_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} should have been renewed by now."
          action: Check that it can reach a trusted box, and that its clock is right.

      - alert: TidewaterHTTPSCertificateExpiring
        expr: min(tidewater_https_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: An HTTPS certificate runs out within two weeks.
          action: Give riders a new one with `tidewater certificate`. If that is not the one, renew the boxes' --tls-cert.

      - alert: TidewaterHTTPSCertificateLastDay
        expr: min(tidewater_https_certificate_expiry_timestamp_seconds > 0) - time() < 86400
        for: 10m
        labels: {severity: page}
        annotations:
          summary: An HTTPS certificate runs out within a day, and clients will then refuse the boxes that show it.
          action: Give riders a new one with `tidewater certificate`. If that is not the one, renew the boxes' --tls-cert.

      - alert: TidewaterHTTPSCertificateBehind
        expr: tidewater_https_certificate_behind == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not got the key of the riders' new certificate."
          action: Check that it can reach a trusted box. Its log has the reason.

      - alert: TidewaterHandlerPanicked
        expr: increase(tidewater_peer_panics_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} met a bug while it handled another box's message."
          action: Report it, with the stack from the box's log.
