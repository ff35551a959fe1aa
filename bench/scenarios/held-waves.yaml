schema: 1
name: held-waves
story: Load comes in waves, and some replicas keep coming and going.
seed: 9004
duration_s: 90
warmup_s: 30
groups:
  restless: {pool: opportunistic, fraction: 0.4}
traffic: {load: [[0, 0.6], [35, 1.0], [55, 0.55], [80, 0.95]], burst: {factor: 1.2, mean_on_s: 1, mean_off_s: 6}}
events:
  - {at_s: 33, kind: reclaim, target: [restless], notice_ms: 50, spread_ms: 20, how: reset, for_s: 5, repeat: {every_s: 14, times: 4, jitter_s: 2}}
