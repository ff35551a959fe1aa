schema: 1
name: gpu
story: As real-models, with another shape of batch.
seed: 71
duration_s: 85
warmup_s: 30
service:
  candidate_bytes: 64
  batch: {max: 16, fixed_ms: 12, wait_ms: 3}
  cost:
    heavy:      {upstream: 0,    feature: 0,   light: 0, heavy: 0.25}
    deep_heavy: {upstream: 0.75, feature: 0.6, light: 0, heavy: 1.0}
events:
  - {at_s: 62.2, kind: reclaim, target: [opportunistic], notice_ms: 0, spread_ms: 50, how: silent, for_s: 5}
