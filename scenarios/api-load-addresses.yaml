description: The scenario api-load on one machine, with a loopback address for each expensive client.
duration: 120s
hosts: {validators_per_host: 1}
groups:
  - {name: honest, count: 10}
load: {rate: 3000}
faults:
  - {kind: api_load, percent: 50, at: 60s, duration: 60s, load: {json_readers: 16, idle_connections: 600, unread_streams: 200, addresses: 600}}
windows:
  - {name: before, from: 0s, to: 59s}
  - {name: loaded, from: 60s, to: 120s}
