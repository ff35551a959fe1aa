duration_s: 40.0
events:
- at_s: 19.964
  both_ways: true
  for_s: 8.729
  from:
  - controller
  kind: partition
  on_heal: deliver_late
  to:
  - clients
- at_s: 11.691
  for_s: 5.42
  kind: hot
  share: 0.342
  target:
  - shard
- at_s: 3.196
  for_s: 9.049
  kind: stall
  target:
  - value_store
- at_s: 23.22
  both_ways: true
  for_s: 0.275
  from:
  - one_dispatcher
  kind: partition
  on_heal: drop
  to:
  - half
- at_s: 36.955
  for_s: 4.177
  kind: stall
  target:
  - dispatcher
- at_s: 2.39
  for_s: 0.12
  how: reset
  kind: reclaim
  notice_ms: 0
  pick: 0.291
  repeat:
    every_s: 1.038
    jitter_s: 0.2
    times: 8
  rolling: true
  target:
  - opportunistic
- at_s: 36.08
  for_s: 7.533
  kind: neighbor
  pick: 0.05
  ramp_s: 1.009
  share: 0.063
  target:
  - serving
fleet:
  hosts: 6
  host_cores: 4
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
name: random-5101
schema: 1
seed: 5101
story: Random faults on many-cores.
warmup_s: 5.0
