# Three nodes on one machine, without TLS, for trying Driftwood out. In an unpacked archive:
#
#   docker build -t driftwood -f container/Containerfile . && cd container
#   (umask 077; for name in TOKEN CLUSTER_SECRET AUTH_SECRET_KEY; do echo DRIFTWOOD_$name=$(openssl rand -hex 32); done > .env)
#   docker compose up -d && docker compose run --rm command init
name: driftwood

x-settings: &settings
  DRIFTWOOD_CLUSTER_SEEDS: s0:7401, s1:7401, s2:7401
  DRIFTWOOD_TLS_PLAINTEXT: peers, clients
  DRIFTWOOD_CLUSTER_SECRET: ${DRIFTWOOD_CLUSTER_SECRET:?}
  DRIFTWOOD_AUTH_TOKEN: ${DRIFTWOOD_TOKEN:?}
  DRIFTWOOD_AUTH_ACCESS_KEY: admin
  DRIFTWOOD_AUTH_SECRET_KEY: ${DRIFTWOOD_AUTH_SECRET_KEY:?}

x-node: &node
  image: driftwood
  pull_policy: never
  restart: unless-stopped
  stop_grace_period: 25s

services:
  s0:
    <<: *node
    environment: {<<: *settings, DRIFTWOOD_NAME: s0, DRIFTWOOD_RACK: r0, DRIFTWOOD_PEER_ADDRESS: "s0:7401"}
    volumes: ["s0:/var/lib/driftwood"]
    ports: ["127.0.0.1:7400:7400"]
  s1:
    <<: *node
    environment: {<<: *settings, DRIFTWOOD_NAME: s1, DRIFTWOOD_RACK: r1, DRIFTWOOD_PEER_ADDRESS: "s1:7401"}
    volumes: ["s1:/var/lib/driftwood"]
    ports: ["127.0.0.1:7410:7400"]
  s2:
    <<: *node
    environment: {<<: *settings, DRIFTWOOD_NAME: s2, DRIFTWOOD_RACK: r2, DRIFTWOOD_PEER_ADDRESS: "s2:7401"}
    volumes: ["s2:/var/lib/driftwood"]
    ports: ["127.0.0.1:7420:7400"]
  # `up` never starts this: docker compose run --rm command init
  command:
    image: driftwood
    pull_policy: never
    profiles: [command]
    environment: {DRIFTWOOD_URL: "http://s0:7400", DRIFTWOOD_TOKEN: "${DRIFTWOOD_TOKEN:?}"}

volumes: {s0: {}, s1: {}, s2: {}}
