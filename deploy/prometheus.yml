# Scrapes one node with the default metrics.listen_address. The alert rules and
# the dashboard expect the job name "bulrush".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: bulrush
    static_configs:
      - targets: ["127.0.0.1:7102"]
  # About 20 series per validator of the network.
  - job_name: bulrush-peers
    metrics_path: /metrics/peers
    scrape_interval: 1m
    static_configs:
      - targets: ["127.0.0.1:7102"]
