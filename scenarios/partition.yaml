description: Partitions of 50/50, 65/35 and 70/30, a one-way one and a flapping one, under load.
duration: 360s
drain: 60s
groups:
  - {name: honest, count: 290}
  - {name: threshold-10, count: 5, threshold: 10}
  - {name: threshold-50, count: 5, threshold: 50}
load: {rate: 3000}
faults:
  - {kind: partition, sides: [50, 50], at: 20s, duration: 30s, external: true}
  - {kind: partition, sides: [65, 35], at: 85s, duration: 30s, external: true}
  - {kind: partition, sides: [70, 30], at: 150s, duration: 30s, external: true}
  - {kind: partition, sides: [50, 50], one_way: true, at: 215s, duration: 30s, external: true}
  - {kind: partition, sides: [50, 50], period: 10s, at: 280s, duration: 40s, external: true}
