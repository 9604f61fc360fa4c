description: Power loss on random machines and then on all at once, and validators restored from old disks, under load.
duration: 240s
drain: 60s
groups:
  - {name: honest, count: 280}
  - {name: restored, count: 10}
  - {name: threshold-10, count: 5, threshold: 10}
  - {name: threshold-50, count: 5, threshold: 50}
load: {rate: 3000}
faults:
  - {kind: power_loss, percent: 10, at: 20s, duration: 10s, external: true}
  - {kind: power_loss, percent: 20, at: 55s, duration: 10s, external: true}
  - {kind: power_loss, percent: 100, at: 95s, duration: 10s, external: true}
  - {kind: restore_disk, group: restored, backup_at: 150s, at: 170s, duration: 5s}
