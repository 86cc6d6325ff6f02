rule_files: [alerts.yaml]
scrape_configs:
  - job_name: reprise
    scrape_interval: 15s
    scheme: https
    # A node signs its own certificate.
    tls_config: {insecure_skip_verify: true}
    # reprise token create prometheus --role status > reprise.token
    authorization: {credentials_file: reprise.token}
    static_configs:
      - targets: ["reprise-metrics:7401"]
