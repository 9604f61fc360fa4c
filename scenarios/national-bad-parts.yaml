description: The load of national, with 40 validators that withhold, fork or flood the parts of payloads.
duration: 180s
drain: 60s
disk_cap: 4GiB
memory_cap: 1GiB
hosts: {validators_per_host: 1, client_hosts: 2}
accounts: {count: 10000000, skew: 1}
clients: {instances: 2}
groups:
  - {name: honest, count: 260}
  - name: leader-only
    count: 20
    behaviors: [leader_only_parts, withhold_relay]
  - name: bad-parts
    count: 20
    behaviors: [bad_parts, part_flood]
load:
  rate: 10000
  changes:
    - {at: 60s, rate: 65000}
    - {at: 120s, rate: 10000}
windows:
  - {name: before, from: 0s, to: 60s}
  - {name: burst, from: 60s, to: 120s}
  - {name: backlog, from: 120s, to: 150s}
  - {name: after, from: 150s, to: 180s}
