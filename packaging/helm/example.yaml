# Values for the chart beside this file. layermesh/values.yaml explains them all.
image: registry.example.org/layermesh:latest
ice: ["stun:stun.example.org:3478"]

members:
  servers:
    - { host: a.example.org, ip: 203.0.113.1 }
    - { host: b.example.org, ip: 203.0.113.2 }
    - { host: c.example.org, ip: 203.0.113.3 }

trackers:
  servers:
    - { host: tracker1.example.org, ip: 203.0.113.11 }

relays:
  servers:
    - { host: relay1.example.org, ip: 203.0.113.21 }

# A test pattern is the default. For OBS, make a Secret named feed with LAYERMESH_FEED_PASSPHRASE, and add:
#
# encoders:
#   secret: feed
#   servers:
#     - { args: [--listen, "srt://0.0.0.0:9000"], port: 9000, protocol: UDP }
