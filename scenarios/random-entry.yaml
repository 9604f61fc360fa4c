description: The hostile mix. Clients send to a random validator and resend after a timeout, with Poisson arrivals.
duration: 2m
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
    stagger: 90s
  - {name: slow, count: 5}
  - {name: threshold-10, count: 5, threshold: 10}
  - {name: threshold-50, count: 5, threshold: 50}
clients: {entry: random, resend_timeout: 2s}
load: {rate: 3000, poisson: true}
faults:
  - {kind: crash_loop, group: crashing, period: 60s, downtime: 10s}
  - {kind: slow_link, group: slow, link: {delay: 100ms, jitter: 100ms, loss_percent: 2, mbit_per_second: 20}}
