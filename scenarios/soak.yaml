description: Two hours at 3,000 transfers/s with faults and 10 million accounts, on one machine. The disk cap is reached in the first quarter.
duration: 2h
drain: 60s
disk_cap: 1280MiB
groups:
  - {name: honest, count: 8}
  - {name: crashing, count: 1}
  - {name: bad-leader, count: 1, behaviors: [bad_leader, withhold_relay]}
  - {name: slow, count: 1}
accounts: {count: 10000000, skew: 1}
load: {rate: 3000}
faults:
  - {kind: crash_loop, group: crashing, period: 5m, downtime: 30s}
  - {kind: slow_link, group: slow, link: {delay: 50ms, jitter: 50ms, loss_percent: 1}}
windows:
  - {name: quarter-2, from: 30m, to: 60m}
  - {name: quarter-3, from: 60m, to: 90m}
  - {name: quarter-4, from: 90m, to: 120m}
