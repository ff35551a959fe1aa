schema: 1
name: tuning-middeep
story: A case for tuning the dispatcher, which nothing is judged on.
seed: 7201
duration_s: 55
warmup_s: 20
traffic: {load: 0.7}
segments:
  a: {share: 0.6, users: 0.4, user_sigma: 1.0, deadline_ms: 100, outcome_base: 8, uplift: {heavy: 0.6, deep: 1.8, deep_heavy: 2.3}}
  b: {share: 0.4, users: 0.6, user_sigma: 0.7, deadline_ms: 100, outcome_base: 5, uplift: {heavy: 1.0, deep: 2.6, deep_heavy: 3.4}}
