schema: 1
name: tuning-store
story: A short wide-store, for tuning the peers.
seed: 71
duration_s: 19
warmup_s: 5
service:
  fan_out: all
  feature_hosts: store
  feature_scope: zone
  cost:
    baseline:   {upstream: 0.28, feature: 0.12, light: 0.6, heavy: 0}
    heavy:      {upstream: 0,    feature: 0,    light: 0,   heavy: 1.6}
    deep:       {upstream: 0.4,  feature: 0.36, light: 0.8, heavy: 0}
    deep_heavy: {upstream: 0.4,  feature: 0.36, light: 0,   heavy: 6.4}
traffic: {load: 0.8}
segments:
  daily:      {share: 0.7, users: 0.3, user_sigma: 1.3, deadline_ms: 100, outcome_base: 9, uplift: {heavy: 0.4, deep: 1.6, deep_heavy: 1.9}}
  occasional: {share: 0.3, users: 0.7, user_sigma: 0.7, deadline_ms: 100, outcome_base: 5, uplift: {heavy: 0.7, deep: 3.0, deep_heavy: 3.5}}
events:
  - {at_s: 9, kind: cost, resource: feature, factor: 2, for_s: 3}
  - {at_s: 15, kind: neighbor, target: [feature], share: 0.25, for_s: 3}
