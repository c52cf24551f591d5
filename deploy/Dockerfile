# From the repository's folder:
#
#   docker build -f deploy/Dockerfile -t halden .
#   docker run --rm -v halden:/var/lib/halden halden keygen witness NAME ...
#   docker run --rm -v halden:/var/lib/halden -i --entrypoint tee halden roster <roster >/dev/null
#   docker run -d --restart always --read-only --cap-drop ALL --network host -v halden:/var/lib/halden \
#       -v /run/halden-witness:/run/halden-witness -e HALDEN_MIRROR=/run/halden-witness halden witness
#
# The host must make /run/halden-witness at each boot: put "d /run/halden-witness 0700 740 740" in /etc/tmpfiles.d.
#
# The volume holds the keys and the signing record. Never run two containers from copies of it.

FROM golang:1.26-trixie AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
# blst is C. Built like this, it chooses its instructions on the machine that runs it.
RUN CGO_CFLAGS='-O2 -D__BLST_PORTABLE__' go build -trimpath -o /halden ./cmd/halden

FROM debian:trixie-slim
RUN useradd --system --uid 740 --create-home --home-dir /var/lib/halden halden
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /halden /usr/local/bin/
USER 740
WORKDIR /var/lib/halden
VOLUME /var/lib/halden
EXPOSE 7400/udp 7480/tcp
ENTRYPOINT ["halden"]
