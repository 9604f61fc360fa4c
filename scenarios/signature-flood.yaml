description: 3 of 15 validators send valid signatures that are of no use, at up to half of their byte budget.
duration: 60s
warm_up: 10s
accounts: {count: 50000}
groups:
  - {name: honest, count: 12}
  - {name: oversized, count: 1, behaviors: [evidence_flood], options: {round_ms: 250}}
  - {name: flooders, count: 2, behaviors: [signature_flood, shard_flood], options: {round_ms: 35}}
load: {rate: 500}
