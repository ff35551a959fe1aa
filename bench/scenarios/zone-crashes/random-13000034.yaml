duration_s: 40.0
events:
- at_s: 37.964
  for_s: 4.707
  kind: stall
  target:
  - one_relay
- at_s: 6.684
  for_s: 0.145
  how: truncated
  kind: misreply
  probability: 0.786
  target:
  - half
- at_s: 10.789
  for_s: 8.512
  kind: stall
  target:
  - one_dispatcher
- at_s: 19.473
  both_ways: false
  for_s: 6.116
  from:
  - dispatcher
  kind: partition
  on_heal: drop
  to:
  - half
- at_s: 12.839
  for_s: 1.957
  how: graceful
  kind: crash
  pick: 1
  repeat:
    every_s: 3.277
    jitter_s: 0.2
    times: 5
  rolling: true
  target:
  - relay
- at_s: 19.276
  for_s: 4.477
  how: silent
  kind: reclaim
  notice_ms: 0
  spread_ms: 43.652
  target:
  - zone:c
- at_s: 10.713
  failover_s: 2.226
  for_s: 9.795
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
name: random-13000034
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 13000034
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
