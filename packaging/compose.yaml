# A broadcast in containers, on a Linux server. In this folder:
#
#     echo LAYERMESH_HOST=live.example.org >.env && chmod 600 .env
#     docker compose up -d
#     docker compose exec origin layermesh doctor
#     docker compose exec origin cat layermesh-data/link
#
# On a relay's server, put its own name and LAYERMESH_LINK='...' in .env, and run:
#
#     docker compose --profile relay up -d relay
#
# For a group of origins, see compose.group.yaml.

x-server: &server
  image: localhost/layermesh
  build: ..
  restart: always
  # A published port can hide visitors' addresses, by which a flood is told from a crowd.
  network_mode: host
  ulimits:
    nofile: 65536

services:
  origin:
    <<: *server
    command: [origin]
    environment: # any setting of `layermesh origin --sample-config`
      LAYERMESH_ORIGIN_HOST: ${LAYERMESH_HOST:?set it to this server's name}
      LAYERMESH_ORIGIN_ICE: stun:${LAYERMESH_HOST}:3478
    volumes:
      - origin:/var/lib/layermesh # it holds the signing key: keep a copy

  encode:
    <<: *server
    # For OBS: [encode, --listen, "srt://0.0.0.0:9000"], with LAYERMESH_FEED_PASSPHRASE=A-LONG-SECRET in .env
    command: [encode, test]
    environment:
      STATE_DIRECTORY: /var/lib/layermesh # for its receipts
      LAYERMESH_FEED_PASSPHRASE: ${LAYERMESH_FEED_PASSPHRASE:-}
    depends_on:
      token: { condition: service_completed_successfully }
    volumes:
      - encode:/var/lib/layermesh

  # ffmpeg parses whatever is sent to it, so the encoder gets a copy of the token, and cannot read the signing key.
  token:
    <<: *server
    restart: "no"
    entrypoint: [sh, -c]
    command:
      - until [ -s /origin/layermesh-data/ingest.token ]; do sleep 1; done;
        install -D -m 600 /origin/layermesh-data/ingest.token layermesh-data/ingest.token
    depends_on: [origin]
    volumes:
      - origin:/origin:ro
      - encode:/var/lib/layermesh

  stun:
    image: docker.io/coturn/coturn:4
    command: [-n, --stun-only, --no-cli, --log-file=stdout]
    restart: always
    network_mode: host

  relay:
    <<: *server
    profiles: [relay]
    command: [relay, "${LAYERMESH_LINK:-}", --host, "${LAYERMESH_HOST}", --upload-mbps, "100"]
    volumes:
      - relay:/var/lib/layermesh # its certificate and its key

volumes:
  origin:
  encode:
  relay:
