# docs/operators/kubernetes.md has the steps, and ../example.yaml has values to start from.

# Build it from the Dockerfile, and push it to a registry of your own.
image: ""
imagePullSecrets: []

# Each member, tracker and relay gets a load balancer of its own, and has these keys:
#
#   host          its DNS name. It gets a certificate from Let's Encrypt, whose terms you thereby accept.
#   ip            the reserved public address that the name points to. It is in the link, so it must not change.
#   annotations   for its Service, if your cloud does not go by loadBalancerIP.
#
# Add to the end of a list, and take from the end: a server's disk goes by its place.

members:
  servers: [] # three or five
  uploadMbps: 60
  disk: 30Gi # the archive takes up to 20 GB
  resources:
    requests: { cpu: "2", memory: 2Gi }
  nodeSelector: {}
  tolerations: []

trackers:
  servers: []
  uploadMbps: 100
  args: [] # more flags
  disk: 1Gi # for the certificate
  resources:
    requests: { cpu: "4", memory: 1Gi }
  nodeSelector: {}
  tolerations: []

relays:
  servers: []
  uploadMbps: 900
  args: []
  secret: "" # the name of a Secret with variables, such as LAYERMESH_TICKET_URL
  disk: 1Gi # for the certificate and the relay's key
  resources:
    requests: { cpu: "2", memory: 2Gi }
  nodeSelector: {}
  tolerations: []

encoders:
  # Each has the args of `layermesh encode`. Of two with the same feed, one is a standby.
  # One that listens also has port, protocol (UDP for SRT, TCP for RTMP), and any ip or annotations.
  servers:
    - args: [test]
  secret: "" # the name of a Secret with variables, such as LAYERMESH_FEED_PASSPHRASE
  resources:
    requests: { cpu: "4", memory: 2Gi }
  nodeSelector: {}
  tolerations: []

# STUN and TURN servers, such as stun:stun.example.org:3478. The chart runs none.
ice: []

# Any more lines of `layermesh origin --sample-config`, for every member.
settings: ""

# Another certificate authority's directory, such as a staging one.
acmeDirectory: ""

storageClass: ""

# Who may reach the members' port 8081, besides the pods of this namespace. It needs a token in any case.
adminFrom: [10.0.0.0/8, 172.16.0.0/12, 192.168.0.0/16, 100.64.0.0/10]
