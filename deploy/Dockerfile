# From the repository's root: docker build -f deploy/Dockerfile -t bulrush .
FROM golang:1.26 AS build
WORKDIR /source
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /bulrush ./cmd/bulrush && install -d -m 0700 /empty/bulrush

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /bulrush /bulrush
COPY --from=build --chown=65532:65532 /empty /var/lib
USER 65532:65532
VOLUME /var/lib/bulrush
EXPOSE 7100/tcp 7100/udp 7101 7102
ENTRYPOINT ["/bulrush"]
CMD ["start", "--home", "/var/lib/bulrush"]
