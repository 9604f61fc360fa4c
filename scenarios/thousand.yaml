description: fork-bomb with 1,000 validators, five to a machine.
duration: 2m
memory_cap: 384MiB
groups:
  - {name: honest, count: 833}
  # A scaled-down network keeps the faulty groups that are listed first.
  - name: bombers
    count: 33
    behaviors: [fork_bomb]
    options: {forks_per_round: 1000}
    attacker_hosts: true
  - name: bad-leaders
    count: 33
    behaviors: [bad_leader, withhold_relay]
  - {name: crashing, count: 17}
  - name: late-bombers
    count: 33
    behaviors: [fork_bomb]
    options: {forks_per_round: 1000}
    attacker_hosts: true
    start: 20s
    stagger: 90s
  - {name: slow, count: 17}
  - {name: threshold-10, count: 17, threshold: 10}
  - {name: threshold-50, count: 17, threshold: 50}
load: {rate: 3000}
faults:
  - {kind: crash_loop, group: crashing, period: 60s, downtime: 10s}
  - {kind: slow_link, group: slow, link: {delay: 100ms, jitter: 100ms, loss_percent: 2, mbit_per_second: 20}}
