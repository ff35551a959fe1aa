schema: 1
name: held-cheap-heavy
story: The heavy model is cheap, and replicas are few.
seed: 9001
duration_s: 75
warmup_s: 30
fleet: {serving: 0.68, feature: 0.2, opportunistic: 0.12}
service:
  cost:
    heavy: {upstream: 0, feature: 0, light: 0, heavy: 0.9}
    deep_heavy: {upstream: 0.75, feature: 0.6, light: 0, heavy: 3.6}
traffic: {load: 0.9}
