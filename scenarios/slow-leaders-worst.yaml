description: 40 colluders never equivocate. They cite a bare quorum, fill their blocks, make the next leader late and withhold as relays.
duration: 300s
groups:
  - {name: honest, count: 260}
  - {name: slow-leaders, count: 40, behaviors: [framing_leader, bare_quorum_leader, stuffing_leader, withhold_relay], attacker_hosts: true}
hosts: {validators_per_host: 5, attackers_per_host: 10, client_hosts: 1}
load: {rate: 3000}
windows:
  - {name: early, from: 0s, to: 150s}
  - {name: late, from: 150s, to: 300s}
