description: days-behind, with half of the returning validators at 3 Mbit/s and half behind a lossy round trip of 1 s.
duration: 600s
drain: 60s
# The small cap and interval make the validators prune within minutes what the defaults keep for half a day.
disk_cap: 128MiB
parameters: {snapshot_interval: 256}
groups:
  - {name: honest, count: 280}
  - {name: narrow, count: 5}
  - {name: distant, count: 5}
  - {name: threshold-10, count: 5, threshold: 10}
  - {name: threshold-50, count: 5, threshold: 50}
# 3,000 transfers/s alone are 2.2 Mbit/s of blocks.
load: {rate: 1500}
faults:
  - {kind: kill, group: narrow, at: 10s, duration: 430s}
  - {kind: kill, group: distant, at: 10s, duration: 430s}
  - {kind: slow_link, group: narrow, at: 440s, link: {mbit_per_second: 3}}
  - {kind: slow_link, group: distant, at: 440s, link: {delay: 500ms, loss_percent: 1}}
windows:
  - {name: away, from: 10s, to: 440s}
  - {name: returning, from: 440s, to: 560s}
