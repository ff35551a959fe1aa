schema: 1
name: tuning-both
story: A case for tuning the dispatcher, which nothing is judged on. The plan that needs both a shard and replicas is worth most.
seed: 7501
duration_s: 55
warmup_s: 20
fleet: {serving: 0.48, feature: 0.16, opportunistic: 0.36}
traffic: {load: 0.7}
segments:
  a: {share: 0.6, users: 0.4, user_sigma: 1.0, deadline_ms: 100, outcome_base: 8, uplift: {heavy: 0.5, deep: 0.6, deep_heavy: 2.5}}
  b: {share: 0.4, users: 0.6, user_sigma: 0.7, deadline_ms: 100, outcome_base: 5, uplift: {heavy: 0.8, deep: 1.0, deep_heavy: 4.0}}
