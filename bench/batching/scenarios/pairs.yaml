schema: 1
name: pairs
story: As real-models, with another shape of batch.
seed: 75
duration_s: 85
warmup_s: 30
service:
  candidate_bytes: 256
  batch: {max: 2, fixed_ms: 15, wait_ms: 2}
  cost:
    heavy:      {upstream: 0,    feature: 0,   light: 0, heavy: 0.2}
    deep_heavy: {upstream: 0.75, feature: 0.6, light: 0, heavy: 0.8}
events:
  - {at_s: 62.2, kind: reclaim, target: [opportunistic], notice_ms: 0, spread_ms: 50, how: silent, for_s: 5}
