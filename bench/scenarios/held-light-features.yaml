schema: 1
name: held-light-features
story: Features are cheap, so serving hosts are what deep lists run out of.
seed: 9003
duration_s: 75
warmup_s: 30
service:
  cost:
    baseline: {upstream: 0.3, feature: 0.08, light: 0.62, heavy: 0}
    deep: {upstream: 0.9, feature: 0.24, light: 1.86, heavy: 0}
    deep_heavy: {upstream: 0.9, feature: 0.24, light: 0, heavy: 6.4}
traffic: {load: 0.85}
