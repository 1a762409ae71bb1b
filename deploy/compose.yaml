# Three replicas on one machine, with TLS and tokens. `deploy/found-compose DIR` founds a cluster and copies this
# there; docs/operating/containers.md has the rest. Nothing here formats a directory, so a replica on an empty one waits for the others.

x-replica: &replica
  image: ${GAVEL_IMAGE:-gavel.example/gavel:0.4.0}
  user: ${GAVEL_USER:-65532:65532}
  environment:
    # It holds the cluster's ID.
    GAVEL_CONFIG: /etc/gavel/gavel.toml
    GAVEL_CERTS: /etc/gavel
    GAVEL_DATA: /var/lib/gavel
    GAVEL_LISTEN: 0.0.0.0:7401
    GAVEL_PEER_LISTEN: 0.0.0.0:7501
    GAVEL_PEERS: replica-1=replica-1:7501,replica-2=replica-2:7501,replica-3=replica-3:7501
    # It is mounted from outside this folder, so that a copy of the folder does not hold it.
    GAVEL_WITNESS: /witness/witness
    GAVEL_LASTING_WITNESS: ${GAVEL_LASTING_WITNESS:-true}
    GAVEL_WITNESS_SHARES_DEVICE: "true"
  healthcheck:
    test: [CMD, gavel, cluster, status, "--endpoints=127.0.0.1:7401", --ca-file=/etc/gavel/ca.pem, --token-file=/etc/gavel/probe.token]
    interval: 5s
    start_period: 1m
  restart: unless-stopped
  stop_grace_period: 30s
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]

services:
  replica-1:
    <<: *replica
    hostname: replica-1
    command: [server, --name=replica-1]
    ports: ["127.0.0.1:7401:7401"]
    volumes:
      - ./data/replica-1:/var/lib/gavel
      - ./gavel-authority/replica-1:/etc/gavel:ro
      - ${GAVEL_WITNESSES:?see docs/operating/containers.md}/replica-1:/witness
  replica-2:
    <<: *replica
    hostname: replica-2
    command: [server, --name=replica-2]
    ports: ["127.0.0.1:7402:7401"]
    volumes:
      - ./data/replica-2:/var/lib/gavel
      - ./gavel-authority/replica-2:/etc/gavel:ro
      - ${GAVEL_WITNESSES:?see docs/operating/containers.md}/replica-2:/witness
  replica-3:
    <<: *replica
    hostname: replica-3
    command: [server, --name=replica-3]
    ports: ["127.0.0.1:7403:7401"]
    volumes:
      - ./data/replica-3:/var/lib/gavel
      - ./gavel-authority/replica-3:/etc/gavel:ro
      - ${GAVEL_WITNESSES:?see docs/operating/containers.md}/replica-3:/witness
