# Makes the origin of compose.yaml one member of a group. On each of three or five servers, put this in .env,
# with the server's own name as LAYERMESH_HOST:
#
#     COMPOSE_FILE=compose.yaml:compose.group.yaml
#     LAYERMESH_HOST=a.example.org
#     LAYERMESH_MEMBERS=a.example.org:8084,b.example.org:8084,c.example.org:8084
#     LAYERMESH_INGEST=https://a.example.org:8081,https://b.example.org:8081,https://c.example.org:8081
#     LAYERMESH_ICE=stun:a.example.org:3478,stun:b.example.org:3478
#
# Open TCP 8081 and 8084 to the other servers. On the first, make the broadcast, and give it to each of the others:
#
#     docker compose run --rm origin group new
#     docker compose run --rm -T origin group export | ssh b.example.org 'cd layermesh/packaging && docker compose run --rm -T origin group import'
#
# Then run `docker compose up -d` on two of them, and `docker compose up -d origin stun` on the rest.
# Of the two encoders, the second to start is a standby.

services:
  origin:
    environment:
      LAYERMESH_ORIGIN_MEMBER: ${LAYERMESH_HOST}:8084
      LAYERMESH_ORIGIN_MEMBERS: ${LAYERMESH_MEMBERS:?list every member's name and port}
      LAYERMESH_ORIGIN_ADMIN: :8081 # for the encoders on the other servers
      LAYERMESH_ORIGIN_ICE: ${LAYERMESH_ICE:?list the same STUN servers on every member} # they are in the link

  encode:
    command: [encode, test, --origin, "${LAYERMESH_INGEST:?list every member's admin address}"]
