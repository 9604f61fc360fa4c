description: Seven validators are killed, restarted and paused in turn, and then all at once, while clients also misbehave.
duration: 60s
warm_up: 2s
drain: 30s
parameters: {era_rounds: 64, snapshot_interval: 128}
groups:
  - {name: honest, count: 4}
  - {name: killed, count: 2}
  - {name: paused, count: 1}
accounts: {count: 10000, skew: 1}
load: {rate: 500}
clients:
  misbehavior:
    replays_percent: 1
    double_spends_percent: 1
    overdrafts_percent: 1
    mistimed_percent: 0.2
    bad_signatures_percent: 1
    new_accounts_percent: 1
faults:
  - {kind: kill, group: killed, at: 5s, duration: 8s}
  - {kind: pause, group: paused, at: 20s, duration: 5s}
  - {kind: restart, group: killed, at: 32s, duration: 2s}
  - {kind: power_loss, percent: 100, at: 44s, duration: 2s}
