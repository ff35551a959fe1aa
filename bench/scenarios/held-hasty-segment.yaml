schema: 1
name: held-hasty-segment
story: The most valuable segment has a short deadline.
seed: 9005
duration_s: 75
warmup_s: 30
traffic: {load: 0.7}
segments:
  hasty:   {share: 0.3, users: 0.2, user_sigma: 1.0, deadline_ms: 25, outcome_base: 10, uplift: {heavy: 2.6, deep: 2.0, deep_heavy: 3.5}}
  patient: {share: 0.7, users: 0.8, user_sigma: 0.9, deadline_ms: 200, outcome_base: 6, uplift: {heavy: 0.8, deep: 1.2, deep_heavy: 1.7}}
