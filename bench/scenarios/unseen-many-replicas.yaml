schema: 1
name: unseen-many-replicas
story: Two hosts in five are replicas, and a third of them flap.
seed: 8804
duration_s: 70
warmup_s: 25
fleet: {serving: 0.48, feature: 0.12, opportunistic: 0.40}
groups:
  flapping: {pool: opportunistic, fraction: 0.3}
events:
  - {at_s: 30, kind: reclaim, target: [flapping], notice_ms: 50, spread_ms: 20, how: reset, for_s: 3, repeat: {every_s: 9, times: 4, jitter_s: 1}}
