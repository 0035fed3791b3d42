# Every value that the example leaves out.
imagePullSecrets: [{ name: registry }]
storageClass: fast
acmeDirectory: https://acme.example.org/directory
settings: |
  cdn = "https://cdn.example.org"
members:
  nodeSelector: { pool: origins }
  tolerations: [{ key: origins, operator: Exists }]
  servers:
    - { host: a.example.org, ip: 203.0.113.1, annotations: { example.org/address: first } }
    - { host: b.example.org, ip: 203.0.113.2 }
    - { host: c.example.org, ip: 203.0.113.3 }
    - { host: d.example.org, ip: 203.0.113.4 }
    - { host: e.example.org, ip: "2001:db8::5" }
trackers:
  args: [--acme-email, ops@example.org]
  servers:
    - { host: tracker1.example.org, ip: 203.0.113.11 }
    - { host: tracker2.example.org, ip: 203.0.113.12 }
relays:
  secret: tickets
  args: [--rewind-mb, "500"]
  servers:
    - { host: relay1.example.org, ip: 203.0.113.21 }
    - { host: relay2.example.org, ip: 203.0.113.22 }
encoders:
  secret: feed
  servers:
    - { args: [--listen, "srt://0.0.0.0:9000"], port: 9000, protocol: UDP }
    - { args: [--listen, "rtmp://0.0.0.0:1935"], port: 1935, protocol: TCP, ip: 203.0.113.32 }
