description: fork-bomb with 10 million accounts, for ten minutes.
duration: 10m
disk_cap: 1536MiB
accounts: {count: 10000000, skew: 1}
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
    stagger: 570s
  - {name: slow, count: 5}
  - {name: threshold-10, count: 5, threshold: 10}
  - {name: threshold-50, count: 5, threshold: 50}
load: {rate: 3000}
faults:
  - {kind: crash_loop, group: crashing, period: 60s, downtime: 10s}
  - {kind: slow_link, group: slow, link: {delay: 100ms, jitter: 100ms, loss_percent: 2, mbit_per_second: 20}}
