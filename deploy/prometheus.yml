global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  # The alert rules select this job name.
  - job_name: maren
    static_configs:
      # The debug_address of each node.
      - targets: ["127.0.0.1:11002"]
