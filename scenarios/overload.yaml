description: The offered rate rises to 60,000 transfers/s. Clients abandon refused transfers.
duration: 150s
drain: 40s
hosts: {client_hosts: 4}
groups:
  - {name: honest, count: 290}
  - {name: threshold-10, count: 5, threshold: 10}
  - {name: threshold-50, count: 5, threshold: 50}
load:
  rate: 3000
  changes:
    - {at: 20s, rate: 10000}
    - {at: 40s, rate: 20000}
    - {at: 60s, rate: 60000}
    - {at: 120s, rate: 3000}
clients: {on_refusal: abandon}
windows:
  - {name: low, from: 20s, to: 40s}
  - {name: high, from: 40s, to: 60s}
  - {name: overload, from: 60s, to: 120s}
  - {name: after, from: 130s, to: 150s}
