duration_s: 40.0
events:
- at_s: 16.763
  for_s: 7.907
  how: kill
  kind: crash
  target:
  - half
- at_s: 1.865
  cold:
    for_s: 0.41
    speed: 0.329
  for_s: 1.078
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 86.128
  target:
  - opportunistic
- at_s: 37.498
  cold:
    for_s: 1.632
    speed: 0.419
  for_s: 9.111
  how: reset
  kind: reclaim
  notice_ms: 200
  spread_ms: 54.55
  target:
  - opportunistic
- at_s: 31.012
  both_ways: false
  for_s: 5.515
  from:
  - shard
  kind: partition
  on_heal: deliver_late
  to:
  - one_dispatcher
- at_s: 37.71
  for_s: 2.673
  kind: stall
  target:
  - one_dispatcher
- at_s: 18.837
  for_s: 8.897
  kind: other
  name: reports
  probability: 0.0
  slow: 1.467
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
name: random-11110188
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 11110188
story: Random faults on ordinary-day.
warmup_s: 5.0
