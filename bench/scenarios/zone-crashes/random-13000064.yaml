duration_s: 40.0
events:
- at_s: 28.821
  for_s: 2.034
  how: empty_disk
  kind: crash
  target:
  - value_store_leader
- at_s: 28.658
  for_s: 2.708
  kind: clock
  step_s: 3123.571
  target:
  - clients
- at_s: 28.634
  both_ways: false
  for_s: 4.858
  from:
  - few
  kind: partition
  on_heal: deliver_late
  to:
  - controller
- at_s: 3.155
  for_s: 0.546
  kind: stall
  target:
  - value_store_leader
- at_s: 26.072
  for_s: 1.986
  kind: clock
  step_s: 2860.68
  target:
  - clients
- at_s: 25.838
  both_ways: false
  for_s: 8.895
  from:
  - controller_leader
  kind: partition
  on_heal: drop
  to:
  - relay
- at_s: 18.248
  for_s: 1.794
  how: old_disk
  kind: crash
  target:
  - value_store_follower
- at_s: 35.788
  for_s: 8.643
  kind: stall
  target:
  - one_relay
- at_s: 20.675
  delay_ms: 51.044
  for_s: 0.468
  jitter_ms: 12.345
  kind: network
  loss: 0.081
  target:
  - controller
- at_s: 6.349
  for_s: 1.499
  kind: stall
  spread_ms: 19.742
  target:
  - opportunistic
- at_s: 9.142
  cold:
    for_s: 0.934
    speed: 0.6
  for_s: 2.059
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 17.731
  target:
  - half
- at_s: 32.26
  cold:
    for_s: 2.457
    speed: 0.684
  for_s: 2.076
  how: reset
  kind: reclaim
  notice_ms: 200
  spread_ms: 10.735
  target:
  - half
- at_s: 25.965
  both_ways: true
  for_s: 8.761
  from:
  - dispatcher
  kind: partition
  on_heal: deliver_late
  to:
  - clients
- at_s: 29.935
  for_s: 0.03
  how: graceful
  kind: crash
  target:
  - one_dispatcher
- at_s: 18.734
  for_s: 3.904
  kind: other
  name: reports
  probability: 0.0
  slow: 1.45
- at_s: 13.851
  for_s: 6.554
  kind: other
  name: reports
  probability: 0.394
  slow: 1.245
- at_s: 13.876
  for_s: 6.765
  kind: other
  name: reports
  probability: 0.0
  slow: 4.145
- at_s: 25.039
  for_s: 3.362
  kind: other
  name: reports
  probability: 0.0
  slow: 2.182
- at_s: 24.896
  failover_s: 1.11
  for_s: 5.098
  how: power_loss
  kind: crash
  target:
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
name: random-13000064
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 13000064
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
