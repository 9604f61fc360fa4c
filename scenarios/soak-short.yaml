description: soak for 14 minutes with 1 million accounts. Short eras give over 100 of them after the disk cap is reached.
duration: 14m
drain: 30s
disk_cap: 144MiB
parameters: {era_rounds: 128}
groups:
  - {name: honest, count: 7}
  - {name: crashing, count: 1}
  - {name: bad-leader, count: 1, behaviors: [bad_leader, withhold_relay]}
  - {name: slow, count: 1}
load: {rate: 3000}
faults:
  - {kind: crash_loop, group: crashing, period: 1m, downtime: 10s}
  - {kind: slow_link, group: slow, link: {delay: 50ms, jitter: 50ms, loss_percent: 1}}
windows:
  - {name: quarter-2, from: 210s, to: 420s}
  - {name: quarter-3, from: 420s, to: 630s}
  - {name: quarter-4, from: 630s, to: 840s}
