# The node's image. In a release's folder, give bin/ as the context:
#     docker build -f deploy/Dockerfile -t tallyline-node bin
FROM debian:bookworm-slim

# The authorities' certificates are for --acme.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates libcap2-bin && rm -rf /var/lib/apt/lists/* \
    && useradd --system --uid 740 --user-group tallyline && install -d -o tallyline -g tallyline -m 700 /var/lib/tallyline

COPY tallyline-node /usr/local/bin/
# Port 443, for browsers, is all the privilege that it needs. A copy of setpriv hands that on,
# because Go prints no stack traces in a program whose own file has a capability.
RUN cp /usr/bin/setpriv /usr/local/bin/with-low-ports && setcap cap_net_bind_service=+p /usr/local/bin/with-low-ports

USER tallyline
WORKDIR /var/lib/tallyline
VOLUME /var/lib/tallyline
ENTRYPOINT ["with-low-ports", "--inh-caps=+net_bind_service", "--ambient-caps=+net_bind_service", "tallyline-node"]
CMD ["run", "--dir", "node", "--json"]
