schema: 1
name: resets
story: Every replica is killed with no notice, five times.
seed: 2703
duration_s: 30
warmup_s: 8
traffic: {load: 0.8}
events:
  - {at_s: 9, kind: reclaim, target: [opportunistic], notice_ms: 0, how: reset, for_s: 0.5, repeat: {every_s: 4, times: 5}}
