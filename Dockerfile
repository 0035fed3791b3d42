# One image for the origin, the encoder, a relay and a tracker. See packaging/compose.yaml.

FROM docker.io/library/golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG COMMIT=unknown
RUN make build COMMIT=$COMMIT

FROM docker.io/library/debian:bookworm-slim
RUN apt-get update \
 && apt-get install -y --no-install-recommends ca-certificates ffmpeg libcap2-bin \
 && rm -rf /var/lib/apt/lists/* \
 && useradd --uid 10001 --user-group --no-create-home layermesh \
 && install -d -o layermesh -g layermesh -m 700 /var/lib/layermesh
COPY --from=build /src/bin/layermesh /usr/bin/
# So that it can open port 443 on the host's network without being root.
RUN setcap cap_net_bind_service=ep /usr/bin/layermesh
USER 10001:10001
# Every command keeps its data in layermesh-data/, under here.
WORKDIR /var/lib/layermesh
VOLUME /var/lib/layermesh
ENTRYPOINT ["layermesh"]
CMD ["origin"]
