description: Three times, 40 validators fork, are banned and return with new keys, while others leave, join, rotate keys and move, and the set grows.
duration: 3m
groups:
  - {name: honest, count: 235}
  - name: bombers
    count: 40
    behaviors: [fork_bomb]
    options: {forks_per_round: 100}
    attacker_hosts: true
    start: 5s
  - {name: rotating, count: 10}
  - {name: leaving, count: 10}
  - {name: moving, count: 5}
  - {name: newcomers, count: 5}
load: {rate: 3000}
# The bans and the absent validators limit the thresholds that a client of the genesis can reach.
readers:
  - {threshold: 33, count: 4}
  - {threshold: 10, count: 2}
faults:
  - {kind: rotate_key, group: rotating, at: 15s, duration: 15s}
  - {kind: reinstate, group: bombers, at: 35s, duration: 20s}
  - {kind: move, group: moving, at: 57s, duration: 2s}
  - {kind: leave, group: leaving, at: 65s, duration: 15s}
  - {kind: reinstate, group: bombers, at: 85s, duration: 20s}
  - {kind: join, group: leaving, at: 110s, duration: 12s}
  - {kind: join, group: newcomers, at: 122s, duration: 12s}
  - {kind: reinstate, group: bombers, at: 135s, duration: 20s}
  - {kind: rotate_key, group: rotating, at: 160s, duration: 15s}
