schema: 1
name: zone-power-loss
story: The built-in zone-loss at half its size, in which the zone also loses what it had not synced to disk.
seed: 3002
duration_s: 100
warmup_s: 30
fleet:
  hosts: 75
  cells: formed
  zones: {a: {}, b: {}, c: {}}
traffic: {load: 0.7}
events:
  - {at_s: 42.3, kind: crash, target: ["zone:b"], how: power_loss, failover_s: 3, for_s: 35}
  - {at_s: 60.6, kind: reclaim, target: [opportunistic], notice_ms: 0, spread_ms: 50, how: silent, for_s: 6}
expect:
  harvest_min: 0.60
  latency_slices: [each_zone]
  checks:
    - {metric: harvest, window_s: [48, 60], min: 0.55, why: the zones that are left go on}
    - {metric: cross_zone_share, window_s: [30, 42], max: 0.05, why: cells and their dispatchers stay inside a zone}
    - {metric: harvest, window_s: [88, 100], min: 0.60, why: the zone is back in use}
