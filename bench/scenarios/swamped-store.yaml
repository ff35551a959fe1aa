schema: 1
name: swamped-store
story: Deep lists become 60 times as dear to a store that nobody declared, while serving hosts lose 2% of their time.
seed: 8101
duration_s: 70
warmup_s: 15
service:
  feature_hosts: hidden
  cost:
    baseline:   {upstream: 0.3,  feature: 0.04, light: 0.66, heavy: 0}
    heavy:      {upstream: 0,    feature: 0,    light: 0,    heavy: 1.6}
    deep:       {upstream: 0.4,  feature: 0.12, light: 0.8,  heavy: 0}
    deep_heavy: {upstream: 0.4,  feature: 0.12, light: 0,    heavy: 6.4}
traffic: {load: 0.6}
events:
  - {at_s: 25, kind: cost, plans: [deep, deep_heavy], resource: feature, factor: 60, ramp_s: 1}
  - {at_s: 0, kind: steal, target: [serving], share: 0.02, burst_ms: 2}
