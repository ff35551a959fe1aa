duration_s: 40.0
events:
- at_s: 9.954
  both_ways: true
  for_s: 5.496
  from:
  - controller
  kind: partition
  on_heal: drop
  to:
  - some
- at_s: 1.824
  for_s: 1
  kind: false_notice
  target:
  - opportunistic
- at_s: 13.346
  delay_ms: 77.513
  for_s: 9.501
  jitter_ms: 24.931
  kind: network
  loss: 0.092
  target:
  - half
- at_s: 31.724
  both_ways: true
  for_s: 8.196
  from:
  - controller
  kind: partition
  on_heal: deliver_late
  to:
  - clients
- at_s: 5.843
  factor: 3.088
  for_s: 8.571
  kind: cost
  resource: upstream
- at_s: 0.001
  for_s: 8.354
  how: instant_error
  kind: misreply
  probability: 0.865
  target:
  - opportunistic
- at_s: 36.821
  for_s: 1.498
  kind: stall
  target:
  - value_store_follower
- at_s: 18.304
  for_s: 2.858
  how: truncated
  kind: misreply
  probability: 0.23
  target:
  - half
- at_s: 30.881
  for_s: 9.277
  how: kill
  kind: crash
  target:
  - value_store_leader
- at_s: 33.018
  both_ways: true
  for_s: 3.988
  from:
  - one_dispatcher
  kind: partition
  on_heal: deliver_late
  to:
  - some
- at_s: 19.225
  both_ways: false
  for_s: 2.631
  from:
  - one_dispatcher
  kind: partition
  on_heal: drop
  to:
  - controller_leader
- at_s: 1.296
  for_s: 5.596
  how: kill
  kind: crash
  target:
  - one_dispatcher
- at_s: 20.683
  for_s: 1.53
  kind: neighbor
  pick: 0.05
  ramp_s: 2.022
  share: 0.132
  target:
  - feature
- at_s: 23.798
  for_s: 0.455
  how: graceful
  kind: crash
  pick: 1
  repeat:
    every_s: 1.703
    jitter_s: 0.2
    times: 6
  rolling: true
  target:
  - value_store
fleet:
  hosts: 150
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
name: random-14050071
schema: 1
seed: 14050071
story: Random faults on no-hints.
value:
  user_sigma: 1.0
  hints: false
  features:
    count: 8
    explains: 0.8
warmup_s: 5.0
