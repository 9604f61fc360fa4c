description: Validators return from beyond every validator's retention, and from an empty disk.
duration: 560s
drain: 60s
# The small cap and interval make the validators prune within minutes what the defaults keep for half a day.
disk_cap: 192MiB
parameters: {snapshot_interval: 256}
groups:
  - {name: honest, count: 280}
  - {name: returning, count: 5}
  - {name: wiped, count: 5}
  - {name: threshold-10, count: 5, threshold: 10}
  - {name: threshold-50, count: 5, threshold: 50}
load: {rate: 3000}
faults:
  - {kind: kill, group: returning, at: 10s, duration: 430s}
  - {kind: wipe, group: wiped, at: 420s, duration: 20s}
windows:
  - {name: away, from: 10s, to: 440s}
  - {name: returning, from: 440s, to: 560s}
