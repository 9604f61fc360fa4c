description: 42 colluders send nested bombs of 100,000 forks, long private chains, late forks and forked proposals with full payloads.
duration: 3m
groups:
  - {name: honest, count: 248}
  # The bomb doubles with every two colluders, so 100,000 forks need 33 and their sender.
  - name: layered
    count: 34
    behaviors: [layered_bomb]
    options: {bomb_size: 100000}
    attacker_hosts: true
    start: 20s
  - name: proposers
    count: 2
    behaviors: [forked_proposals]
    attacker_hosts: true
  - name: private
    count: 2
    behaviors: [private_chains]
    attacker_hosts: true
    start: 40s
    stagger: 100s
  - name: late
    count: 2
    behaviors: [late_forks]
    options: {bomb_size: 100000}
    attacker_hosts: true
    start: 40s
    stagger: 100s
  - {name: private-proposers, count: 2, behaviors: [private_proposals], attacker_hosts: true}
  - {name: threshold-10, count: 5, threshold: 10}
  - {name: threshold-50, count: 5, threshold: 50}
load: {rate: 3000}
