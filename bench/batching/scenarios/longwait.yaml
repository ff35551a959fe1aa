schema: 1
name: longwait
story: As real-models, with another shape of batch.
seed: 73
duration_s: 85
warmup_s: 30
service:
  candidate_bytes: 8
  batch: {max: 4, fixed_ms: 4, wait_ms: 10}
  cost:
    heavy:      {upstream: 0,    feature: 0,   light: 0, heavy: 0.6}
    deep_heavy: {upstream: 0.75, feature: 0.6, light: 0, heavy: 2.4}
events:
  - {at_s: 62.2, kind: reclaim, target: [opportunistic], notice_ms: 0, spread_ms: 50, how: silent, for_s: 5}
