description: 40 colluders split the validators as leaders, cite a bare quorum and confirm erratically.
duration: 300s
groups:
  - {name: honest, count: 260}
  - {name: slow-leaders, count: 40, behaviors: [splitting_leader, erratic_confirmations, bare_quorum_leader], attacker_hosts: true}
hosts: {validators_per_host: 5, attackers_per_host: 10, client_hosts: 1}
load: {rate: 3000}
windows:
  - {name: early, from: 0s, to: 150s}
  - {name: late, from: 150s, to: 300s}
