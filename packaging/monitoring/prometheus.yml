# Prometheus's settings for one broadcast. Put in your servers' names, and put a copy of the origin's metrics.token beside this file.
# The rules and the dashboard need only that each job's name begins with "layermesh".
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: layermesh-origins
    scheme: https # or http, for a single origin at localhost:8081
    authorization: { credentials_file: metrics.token }
    static_configs:
      - targets: [a.example.org:8081, b.example.org:8081, c.example.org:8081]

  - job_name: layermesh-trackers-and-relays # which need no token
    scheme: https
    static_configs:
      - targets: [tracker1.example.org, relay1.example.org]
