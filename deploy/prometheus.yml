# Settings with which Prometheus watches every box, behind NAT too, through the trusted boxes' admin port.
# Put in their host name, and the file that has a token from `tidewater token create --role observer`.
# With several addresses for that name, Prometheus goes on when one trusted box is lost.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tidewater
    scheme: https # as in the url below. A box behind a proxy that ends TLS can't tell
    scrape_interval: 1m
    authorization: &observer
      type: Bearer # Prometheus 2.42's discovery has no default
      credentials_file: /etc/prometheus/tidewater.token
    http_sd_configs:
      - url: https://publish.example:7401/v1/targets
        authorization: *observer
    relabel_configs:
      # The trusted boxes have the findings, and so say soonest that a site is cut off.
      - {source_labels: [__meta_tidewater_trusted], regex: "true", target_label: __scrape_interval__, replacement: 15s}
