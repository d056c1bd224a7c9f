# This file has not been built: the project's machines have no container engine.
# Its go build line has been run by itself.
#
#   docker build -f deploy/Dockerfile -t sealed .
#   docker run --user "$(id -u sealed)" --ulimit core=0 -p 7400:7400 \
#     -v /etc/sealed/node:/etc/sealed/node:ro -v /var/lib/sealed/node:/var/lib/sealed/node sealed

FROM golang:1.26.8 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /sealed ./cmd/sealed
RUN mkdir /empty

# Links are pinned to keys on the ledger. The certificates are for an archive's bucket and the office's
# database. For a private authority, mount its certificate and name it in SSL_CERT_FILE.
FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /sealed /sealed
# `sealed audit` keeps its scratch files in /tmp.
COPY --from=build --chmod=1777 /empty /tmp
USER 65532
EXPOSE 7400 7420
ENTRYPOINT ["/sealed"]
CMD ["node", "--config", "/etc/sealed/node/config.toml"]
