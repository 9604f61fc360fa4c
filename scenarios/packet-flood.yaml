description: 40 hostile validators each send every other one 100 packets a second, which it must ignore.
duration: 60s
groups:
  - {name: honest, count: 260}
  - {name: flooders, count: 40, behaviors: [packet_flood], attacker_hosts: true}
hosts: {validators_per_host: 5, attackers_per_host: 10, client_hosts: 1}
load: {rate: 3000}
