schema: 1
name: cheap
story: As real-models, with another shape of batch.
seed: 74
duration_s: 85
warmup_s: 30
service:
  candidate_bytes: 8
  batch: {max: 8, fixed_ms: 0.5, wait_ms: 1}
  cost:
    heavy:      {upstream: 0,    feature: 0,   light: 0, heavy: 1.6}
    deep_heavy: {upstream: 0.75, feature: 0.6, light: 0, heavy: 6.4}
events:
  - {at_s: 62.2, kind: reclaim, target: [opportunistic], notice_ms: 0, spread_ms: 50, how: silent, for_s: 5}
