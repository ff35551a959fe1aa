schema: 1
name: tuning-models
story: A short real-models, for tuning the peers.
seed: 71
duration_s: 11
warmup_s: 5
service:
  candidate_bytes: 256
  batch: {max: 4, fixed_ms: 5, wait_ms: 1}
  cost:
    heavy:      {upstream: 0,    feature: 0,   light: 0, heavy: 0.5}
    deep_heavy: {upstream: 0.75, feature: 0.6, light: 0, heavy: 2.0}
