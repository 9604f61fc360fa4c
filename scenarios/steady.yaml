description: 3,000 transfers/s on 300 honest validators.
duration: 5m
groups:
  - {name: honest, count: 290}
  - {name: threshold-10, count: 5, threshold: 10}
  - {name: threshold-50, count: 5, threshold: 50}
load: {rate: 3000}
