description: The hostile mix with a core for each validator and 10 million accounts, at 10,000 transfers/s with 60 s of 65,000/s.
duration: 180s
drain: 60s
disk_cap: 4GiB
memory_cap: 1GiB
hosts: {validators_per_host: 1, client_hosts: 2}
accounts: {count: 10000000, skew: 1}
clients: {instances: 2}
groups:
  - {name: honest, count: 250}
  # A scaled-down network keeps the faulty groups that are listed first.
  - name: bombers
    count: 10
    behaviors: [fork_bomb]
    options: {forks_per_round: 1000}
    attacker_hosts: true
  - name: bad-leaders
    count: 10
    behaviors: [bad_leader, withhold_relay]
  - {name: crashing, count: 5}
  - name: late-bombers
    count: 10
    behaviors: [fork_bomb]
    options: {forks_per_round: 1000}
    attacker_hosts: true
    start: 20s
    stagger: 150s
  - {name: slow, count: 5}
  - {name: threshold-10, count: 5, threshold: 10}
  - {name: threshold-50, count: 5, threshold: 50}
load:
  rate: 10000
  changes:
    - {at: 60s, rate: 65000}
    - {at: 120s, rate: 10000}
faults:
  - {kind: crash_loop, group: crashing, period: 60s, downtime: 10s}
  - {kind: slow_link, group: slow, link: {delay: 100ms, jitter: 100ms, loss_percent: 2, mbit_per_second: 20}}
windows:
  - {name: before, from: 0s, to: 60s}
  - {name: burst, from: 60s, to: 120s}
  - {name: backlog, from: 120s, to: 150s}
  - {name: after, from: 150s, to: 180s}
