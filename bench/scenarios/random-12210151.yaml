duration_s: 40.0
events:
- at_s: 29.535
  both_ways: true
  for_s: 8.552
  from:
  - controller_leader
  kind: partition
  on_heal: deliver_late
  to:
  - opportunistic
- at_s: 7.471
  for_s: 5.478
  how: instant_error
  kind: misreply
  probability: 0.773
  target:
  - opportunistic
- at_s: 35.177
  for_s: 5.259
  kind: stall
  spread_ms: 16.716
  target:
  - half
- at_s: 30.255
  both_ways: false
  for_s: 2.899
  from:
  - relay
  kind: partition
  on_heal: drop
  to:
  - controller_leader
- at_s: 1.881
  for_s: 8.111
  kind: clock
  step_s: -3085.198
  target:
  - clients
- at_s: 17.127
  cold:
    for_s: 1.121
    speed: 0.496
  for_s: 0.694
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 80.467
  target:
  - half
- at_s: 29.086
  both_ways: true
  for_s: 2.725
  from:
  - few
  kind: partition
  on_heal: drop
  to:
  - controller
- at_s: 30.725
  cold:
    for_s: 1.063
    speed: 0.901
  for_s: 2.727
  how: silent
  kind: reclaim
  notice_ms: 200
  spread_ms: 56.791
  target:
  - half
- at_s: 26.504
  delay_ms: 70.873
  for_s: 0.414
  jitter_ms: 3.706
  kind: network
  loss: 0.048
  target:
  - controller_leader
- at_s: 36.817
  for_s: 9.567
  how: graceful
  kind: crash
  target:
  - value_store
- at_s: 20.429
  for_s: 3.28
  how: kill
  kind: crash
  target:
  - one_relay
- at_s: 26.204
  for_s: 8.173
  kind: slow
  ramp_s: 0.574
  speed: 0.979
  target:
  - few
- at_s: 18.664
  both_ways: false
  for_s: 8.83
  from:
  - controller_leader
  kind: partition
  on_heal: deliver_late
  to:
  - one_dispatcher
- at_s: 33.27
  both_ways: true
  for_s: 0.337
  from:
  - shard
  kind: partition
  on_heal: deliver_late
  to:
  - dispatcher
- at_s: 27.903
  delay_ms: 3.875
  for_s: 0.09
  jitter_ms: 38.871
  kind: network
  loss: 0.027
  target:
  - one_dispatcher
- at_s: 10.54
  for_s: 0.899
  how: silent
  kind: reclaim
  notice_ms: 0
  pick: 0.133
  repeat:
    every_s: 3.267
    jitter_s: 0.2
    times: 2
  rolling: true
  target:
  - half
- at_s: 20.594
  for_s: 9.117
  kind: other
  name: reports
  probability: 0.0
  slow: 4.811
- at_s: 5.263
  both_ways: true
  for_s: 7.045
  from:
  - zone:a
  kind: partition
  on_heal: drop
  to:
  - zone:c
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
name: random-12210151
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 12210151
story: Random faults on ordinary-day.
warmup_s: 5.0
