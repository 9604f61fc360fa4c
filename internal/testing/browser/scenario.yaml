description: A fork bomb, a restore from an empty disk over a slow link, and a stall, for the browser tests.
duration: 75s
drain: 60s
parameters: {era_rounds: 64, snapshot_interval: 32}
groups:
  - {name: honest, count: 3}
  - {name: wiped, count: 1}
  - {name: stopped, count: 2}
  - {name: bomber, count: 1, behaviors: [fork_bomb], options: {forks_per_round: 100}, start: 2s}
load: {rate: 300}
faults:
  - {kind: wipe, group: wiped, at: 12s, duration: 4s}
  - {kind: slow_link, group: wiped, at: 14s, duration: 22s, link: {delay: 50ms, mbit_per_second: 2}}
  - {kind: kill, group: stopped, at: 48s, duration: 20s}
