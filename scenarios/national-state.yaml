description: 4 validators with 100 million accounts, which exceed their memory, at 10,000 transfers/s across several snapshots.
duration: 180s
# The page cache starts with what the first start has read last, and not with the busy accounts.
warm_up: 30s
disk_cap: 16GiB
memory_cap: 1GiB
hosts: {validators_per_host: 1}
accounts: {count: 100000000, skew: 1}
groups:
  - {name: honest, count: 4}
load: {rate: 10000}
