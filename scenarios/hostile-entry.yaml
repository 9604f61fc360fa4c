description: Entry nodes claim finality falsely or drop transfers, and validators flood others with connections, requests and bad signatures.
duration: 2m
groups:
  - {name: honest, count: 260}
  - {name: liars, count: 15, behaviors: [false_finality]}
  - {name: flooders, count: 5, behaviors: [connection_flood, request_flood, bad_signatures], attacker_hosts: true}
  - {name: censors, count: 10, behaviors: [drop_transfers]}
  - {name: threshold-10, count: 5, threshold: 10}
  - {name: threshold-50, count: 5, threshold: 50}
load: {rate: 3000}
