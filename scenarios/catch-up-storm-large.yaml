description: The storm of 51 returning validators over four sites, with 10 million accounts.
duration: 400s
disk_cap: 1536MiB
accounts: {count: 10000000, skew: 1}
parameters: {snapshot_interval: 256}
drain: 30s
sites: [us-east, us-west, europe, south-america]
round_trips:
  - {between: [us-east, us-west], time: 60ms}
  - {between: [us-east, europe], time: 70ms}
  - {between: [us-east, south-america], time: 80ms}
  - {between: [us-west, europe], time: 110ms}
  - {between: [us-west, south-america], time: 100ms}
  - {between: [europe, south-america], time: 110ms}
groups:
  - {name: honest, count: 199}
  # A scaled-down network keeps the faulty groups that are listed first.
  - {name: returning, count: 51}
  - name: bombers
    count: 10
    behaviors: [fork_bomb]
    options: {forks_per_round: 1000}
    attacker_hosts: true
  - name: bad-leaders
    count: 10
    behaviors: [bad_leader, withhold_relay, bad_catchup]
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
  - {kind: kill, group: returning, at: 20s, duration: 250s}
windows:
  - {name: away, from: 30s, to: 270s}
  - {name: returning, from: 270s, to: 330s}
