schema: 1
name: unseen-two-parts
story: Plans split only in two, and longer lists are worth the most.
seed: 8803
duration_s: 70
warmup_s: 25
service: {max_parallel_parts: 2}
traffic: {load: 0.8}
segments:
  all: {share: 1, users: 1, user_sigma: 1.0, deadline_ms: 100, outcome_base: 6, uplift: {heavy: 0.9, deep: 2.0, deep_heavy: 2.5}}
