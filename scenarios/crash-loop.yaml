description: Ten validators with short eras and the smallest disk cap crash every few seconds, through a rollback, a power loss, a partition and a fork bomb.
duration: 90s
warm_up: 1s
drain: 40s
disk_cap: 16MiB
parameters: {era_rounds: 16, snapshot_interval: 32}
groups:
  - {name: honest, count: 2}
  - {name: crashing, count: 6}
  - {name: restored, count: 1}
  - {name: bomber, count: 1, behaviors: [fork_bomb, bad_catchup], options: {forks_per_round: 50}, start: 20s}
accounts: {count: 5000, skew: 1}
load: {rate: 1000}
faults:
  - {kind: crash_loop, group: crashing, period: 6s, downtime: 700ms, duration: 80s}
  - {kind: restore_disk, group: restored, backup_at: 10s, at: 30s, duration: 3s}
  - {kind: power_loss, percent: 100, at: 50s, duration: 1s}
  - {kind: partition, sides: [70, 30], at: 60s, duration: 12s}
