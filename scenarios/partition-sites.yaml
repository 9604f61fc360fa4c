description: Cuts between four sites with uneven weights and twins. Europe has many light validators and is cut off alone.
duration: 200s
drain: 60s
sites: [us-east, us-west, europe, south-america]
round_trips:
  - {between: [us-east, us-west], time: 60ms}
  - {between: [us-east, europe], time: 70ms}
  - {between: [us-east, south-america], time: 80ms}
  - {between: [us-west, europe], time: 110ms}
  - {between: [us-west, south-america], time: 100ms}
  - {between: [europe, south-america], time: 110ms}
groups:
  - {name: east, count: 50, weight: 6, site: us-east}
  - {name: west, count: 45, weight: 5, site: us-west}
  - {name: light, count: 140, weight: 1, site: europe}
  - {name: south, count: 55, weight: 4, site: south-america}
  - {name: twins, count: 10, weight: 3, site: us-west, behaviors: [twins], attacker_hosts: true, start: 20s, stagger: 120s}
load: {rate: 3000}
faults:
  - {kind: partition, sites: [[us-east, us-west, south-america], [europe]], at: 20s, duration: 30s, external: true}
  - {kind: partition, sites: [[us-east, europe], [us-west, south-america]], at: 80s, duration: 30s, external: true}
  - {kind: partition, sites: [[us-east, us-west, europe], [south-america]], at: 145s, duration: 30s, external: true}
windows:
  - {name: without-light, from: 20s, to: 50s}
  - {name: without-south, from: 145s, to: 175s}
