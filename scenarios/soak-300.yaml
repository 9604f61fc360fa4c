description: Thirty minutes at 3,000 transfers/s on 300 validators with faults, pruning from the first third on.
duration: 30m
drain: 30s
disk_cap: 256MiB
groups:
  - {name: honest, count: 280}
  - {name: crashing, count: 5}
  - {name: slow, count: 5}
  - {name: threshold-10, count: 5, threshold: 10}
  - {name: threshold-50, count: 5, threshold: 50}
load: {rate: 3000}
faults:
  - {kind: crash_loop, group: crashing, period: 60s, downtime: 10s}
  - {kind: slow_link, group: slow, link: {delay: 100ms, jitter: 100ms, loss_percent: 2, mbit_per_second: 20}}
windows:
  - {name: third-2, from: 10m, to: 20m}
  - {name: third-3, from: 20m, to: 30m}
