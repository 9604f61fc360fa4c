description: The burst, in which 8 validator machines lose power for 20 s.
duration: 270s
drain: 60s
hosts: {client_hosts: 2}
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
    stagger: 240s
  - {name: slow, count: 5}
  - {name: threshold-10, count: 5, threshold: 10}
  - {name: threshold-50, count: 5, threshold: 50}
load:
  rate: 3000
  changes:
    - {at: 60s, rate: 15000}
    - {at: 150s, rate: 3000}
faults:
  - {kind: crash_loop, group: crashing, period: 60s, downtime: 10s}
  - {kind: slow_link, group: slow, link: {delay: 100ms, jitter: 100ms, loss_percent: 2, mbit_per_second: 20}}
  - {kind: power_loss, percent: 15, at: 90s, duration: 20s, external: true}
windows:
  - {name: before, from: 0s, to: 60s}
  - {name: burst, from: 60s, to: 150s}
  - {name: backlog, from: 150s, to: 210s}
  - {name: after, from: 210s, to: 270s}
