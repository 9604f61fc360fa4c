description: A 50/50 partition that lasts five minutes, under load.
duration: 380s
drain: 60s
groups:
  - {name: honest, count: 290}
  - {name: threshold-10, count: 5, threshold: 10}
  - {name: threshold-50, count: 5, threshold: 50}
load: {rate: 3000}
# Clients that retried would have 900,000 transfers in flight at the heal.
clients: {on_refusal: abandon}
faults:
  - {kind: partition, sides: [50, 50], at: 20s, duration: 5m, external: true}
