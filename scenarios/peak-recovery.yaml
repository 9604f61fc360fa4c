description: The validators of peak run at 70% of their capacity, get 1.5 times their capacity for 30 s, and return to the first rate. Clients retry.
duration: 140s
warm_up: 5s
drain: 30s
disk_cap: 8GiB
memory_cap: 1GiB
hosts: {cores_per_validator: 4}
groups:
  - {name: honest, count: 4}
clients: {instances: 16}
load:
  rate: 140000
  poisson: true
  changes:
    - {at: 15s, rate: 300000}
    - {at: 45s, rate: 140000}
windows:
  - {name: before, from: 0s, to: 15s}
  - {name: overload, from: 15s, to: 45s}
  - {name: backlog, from: 45s, to: 120s}
  - {name: after, from: 120s, to: 140s}
