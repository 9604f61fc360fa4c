description: fork-bomb, in which the bad leaders also flood valid signatures and shards without being penalized.
duration: 5m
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
    behaviors: [bad_leader, withhold_relay, signature_flood, shard_flood]
    options: {round_ms: 700}
    attacker_hosts: true
  - {name: crashing, count: 5}
  - name: late-bombers
    count: 10
    behaviors: [fork_bomb]
    options: {forks_per_round: 1000}
    attacker_hosts: true
    start: 20s
    stagger: 270s
  - {name: slow, count: 5}
  - {name: threshold-10, count: 5, threshold: 10}
  - {name: threshold-50, count: 5, threshold: 50}
load: {rate: 3000}
faults:
  - {kind: crash_loop, group: crashing, period: 60s, downtime: 10s}
  - {kind: slow_link, group: slow, link: {delay: 100ms, jitter: 100ms, loss_percent: 2, mbit_per_second: 20}}
