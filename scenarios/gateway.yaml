description: The hostile mix. Clients use one validator, with Poisson arrivals and a payroll of 20,000 payments from one account.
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
clients: {entry: gateway}
load:
  rate: 3000
  poisson: true
  changes:
    - {at: 60s, rate: 13000, payroll_percent: 77}
    - {at: 62s, rate: 3000}
windows:
  - {name: before, from: 0s, to: 59s}
  - {name: payroll, from: 60s, to: 70s}
faults:
  - {kind: crash_loop, group: crashing, period: 60s, downtime: 10s}
  - {kind: slow_link, group: slow, link: {delay: 100ms, jitter: 100ms, loss_percent: 2, mbit_per_second: 20}}
