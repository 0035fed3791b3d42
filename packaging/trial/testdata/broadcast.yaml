# With the example, what the trial runs. One channel has a small picture by SRT, and the other is shared as it is.
acmeDirectory: https://world.example.org:14000/dir
settings: |
  [[channel]]
  name = "main"
  layers_kbps = [300, 600]

  [[channel]]
  name = "own"
relays:
  uploadMbps: 100
encoders:
  secret: feed
  servers:
    - { args: [--listen, "srt://0.0.0.0:9000", --size, 320x180, --preset, ultrafast], port: 9000, protocol: UDP, ip: 203.0.113.31 }
    - { args: ["http://packager.example.org:8000/master.m3u8", --as-is, --channel, own] }
