schema: 1
name: hot-host
story: One serving host slows until it is nearly full. bench/cases/crowded-core takes a part of its core.
seed: 2701
duration_s: 36
warmup_s: 12
groups:
  full: {pool: serving, fraction: 0.33}
traffic: {load: 0.75}
events:
  - {at_s: 16, kind: slow, target: [full], speed: 0.58, for_s: 20}
