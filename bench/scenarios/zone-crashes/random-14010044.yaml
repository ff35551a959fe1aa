duration_s: 40.0
events:
- at_s: 18.528
  for_s: 3.37
  kind: stall
  target:
  - controller_leader
- at_s: 8.853
  for_s: 6.084
  kind: stall
  target:
  - value_store_leader
- at_s: 15.232
  for_s: 4.001
  how: kill
  kind: crash
  target:
  - controller
- at_s: 37.468
  delay_ms: 69.101
  for_s: 5.732
  jitter_ms: 0.501
  kind: network
  loss: 0.035
  target:
  - one_dispatcher
- at_s: 5.343
  both_ways: true
  for_s: 0.352
  from:
  - opportunistic
  kind: partition
  on_heal: drop
  to:
  - dispatcher
- at_s: 37.651
  for_s: 0.037
  kind: stall
  target:
  - one_dispatcher
- at_s: 10.805
  for_s: 6.204
  kind: other
  name: reports
  probability: 0.0
  slow: 1.271
- at_s: 25.717
  failover_s: 1.874
  for_s: 9.026
  how: kill
  kind: crash
  target:
  - zone:b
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
name: random-14010044
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 14010044
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
