# One operator's node, with its alerts. docs/operations.md says how to use it.
#
# All three use the host's network. So the node sees each device's own address, the settings
# beside this file work unchanged, and Prometheus goes on watching while the node restarts.
services:
  node:
    build: {context: ../bin, dockerfile: ../deploy/Dockerfile}
    network_mode: host
    restart: unless-stopped
    stop_grace_period: 90s
    cap_drop: [ALL]
    cap_add: [NET_BIND_SERVICE]
    # Core dumps would help to explain a crash, but stay off on any node with a real key.
    ulimits: {nofile: 65536, core: 0} # A core dump would hold the node's key.
    volumes: ["tallyline:/var/lib/tallyline"]

  prometheus:
    image: prom/prometheus:v2.53.0
    command: [--config.file=/etc/prometheus/prometheus.yml, --storage.tsdb.path=/prometheus, "--web.listen-address=127.0.0.1:9090"]
    network_mode: host
    restart: unless-stopped
    volumes:
      - ./prometheus.yml:/etc/prometheus/prometheus.yml:ro
      - ./alerts.yml:/etc/prometheus/alerts.yml:ro
      - prometheus:/prometheus

  alertmanager:
    image: prom/alertmanager:v0.27.0
    # The empty cluster address turns off Alertmanager's clustering, which would let a second one take over, but
    # opens a port. Set it only if you run several.
    command: [--config.file=/etc/prometheus/alertmanager.yml, --storage.path=/alertmanager, "--web.listen-address=127.0.0.1:9093", --cluster.listen-address=]
    network_mode: host
    restart: unless-stopped
    volumes:
      - ./alertmanager.yml:/etc/prometheus/alertmanager.yml:ro
      - ./smtp-password:/etc/prometheus/smtp-password:ro
      - alertmanager:/alertmanager

volumes:
  # It holds the node's key. It is external so that `docker compose down --volumes` leaves it.
  tallyline: {external: true}
  prometheus:
  alertmanager:
