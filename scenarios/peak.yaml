description: The throughput of four validators with four cores each, on one machine of 32 cores.
duration: 60s
warm_up: 5s
disk_cap: 8GiB
memory_cap: 1GiB
hosts: {cores_per_validator: 4}
groups:
  - {name: honest, count: 4}
clients: {instances: 16}
load: {rate: 200000, poisson: true}
