duration_s: 40.0
events:
- at_s: 27.015
  cold:
    for_s: 0.241
    speed: 0.673
  for_s: 2.115
  how: silent
  kind: reclaim
  notice_ms: 0
  spread_ms: 63.123
  target:
  - opportunistic
- at_s: 3.154
  for_s: 5.648
  kind: stall
  spread_ms: 18.81
  target:
  - half
- at_s: 16.808
  both_ways: true
  for_s: 6.822
  from:
  - one_dispatcher
  kind: partition
  on_heal: deliver_late
  to:
  - half
- at_s: 18.51
  factor: 1.005
  for_s: 4.595
  kind: cost
  ramp_s: 1.958
  resource: heavy
- at_s: 33.452
  for_s: 9.175
  kind: other
  name: reports
  probability: 0.898
  slow: 1.835
- at_s: 16.186
  for_s: 0.928
  how: graceful
  kind: crash
  pick: 0.2
  repeat:
    every_s: 1.909
    jitter_s: 0.2
    times: 7
  rolling: true
  target:
  - few
- at_s: 33.777
  for_s: 4.653
  kind: other
  name: reports
  probability: 0.152
  slow: 1.996
- at_s: 17.194
  for_s: 5.56
  how: reset
  kind: reclaim
  notice_ms: 200
  spread_ms: 76.776
  target:
  - zone:c
- at_s: 19.335
  failover_s: 1.669
  for_s: 0.133
  how: empty_disk
  kind: crash
  target:
  - zone:a
expect:
  latency_slices:
  - each_zone
fleet:
  hosts: 300
  zones:
    a:
      load: 1.0
    b:
      load: 0.9
    c:
      load: 0.75
groups:
  few:
    fraction: 0.125
    pool: serving
  half:
    fraction: 0.5
    pool: opportunistic
  shard:
    fraction: 0.25
    pool: feature
  some:
    fraction: 0.3
    pool: clients
  spared:
    fraction: 0.7
    pool: clients
name: random-14010038
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 14010038
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
