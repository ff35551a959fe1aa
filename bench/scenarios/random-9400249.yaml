duration_s: 40.0
events:
- at_s: 28.152
  for_s: 9.178
  kind: hot
  share: 0.26
  target:
  - shard
- at_s: 19.794
  factor: 3.124
  for_s: 7.128
  kind: cost
  resource: feature
- at_s: 16.101
  cold:
    for_s: 2.785
    speed: 0.764
  for_s: 9.964
  how: reset
  kind: reclaim
  notice_ms: 200
  spread_ms: 12.303
  target:
  - half
- at_s: 35.305
  both_ways: true
  for_s: 7.369
  from:
  - controller
  kind: partition
  on_heal: drop
  to:
  - relay
- at_s: 26.335
  for_s: 7.885
  how: power_loss
  kind: crash
  target:
  - one_relay
- at_s: 35.2
  for_s: 1.274
  how: power_loss
  kind: crash
  target:
  - value_store
- at_s: 1.915
  for_s: 4.965
  kind: stall
  target:
  - controller_leader
- at_s: 36.378
  for_s: 9.572
  kind: stall
  target:
  - one_relay
- at_s: 21.663
  both_ways: false
  for_s: 6.601
  from:
  - half
  kind: partition
  on_heal: drop
  to:
  - one_relay
- at_s: 30.063
  for_s: 2.621
  kind: stall
  target:
  - controller_leader
- at_s: 33.022
  cold:
    for_s: 2.347
    speed: 0.563
  for_s: 4.229
  how: silent
  kind: reclaim
  notice_ms: 0
  spread_ms: 36.667
  target:
  - half
- at_s: 38.215
  cold:
    for_s: 0.287
    speed: 0.38
  for_s: 8.26
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 44.837
  target:
  - half
- at_s: 9.49
  both_ways: true
  for_s: 6.16
  from:
  - clients
  kind: partition
  on_heal: drop
  to:
  - one_dispatcher
- at_s: 21.939
  for_s: 0.823
  how: graceful
  kind: crash
  pick: 1
  repeat:
    every_s: 3.81
    jitter_s: 0.2
    times: 5
  rolling: true
  target:
  - value_store
- at_s: 21.275
  for_s: 0.787
  how: reset
  kind: reclaim
  notice_ms: 0
  pick: 0.06
  repeat:
    every_s: 2.329
    jitter_s: 0.2
    times: 5
  rolling: true
  target:
  - half
- at_s: 30.601
  for_s: 3.375
  kind: other
  name: reports
  probability: 0.0
  slow: 4.241
- at_s: 25.434
  for_s: 8.901
  kind: neighbor
  pick: 0.05
  ramp_s: 1.737
  share: 0.131
  target:
  - feature
fleet:
  serving: 0.64
  feature: 0.16
  opportunistic: 0.2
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
name: random-9400249
others:
  reports:
    latency_ms: 20.0
    rate: 0.02
schema: 1
seed: 9400249
segments:
  daily:
    share: 0.55
    users: 0.3
    user_sigma: 1.3
    deadline_ms: 100
    outcome_base: 9
    uplift:
      heavy: 1.1
      deep: 0.9
      deep_heavy: 1.7
  occasional:
    share: 0.3
    users: 0.699
    user_sigma: 0.7
    deadline_ms: 100
    outcome_base: 5
    uplift:
      heavy: 1.9
      deep: 2.3
      deep_heavy: 3.4
  background:
    share: 0.15
    users: 0.001
    user_sigma: 1.5
    deadline_ms: 100
    outcome_base: 1
    uplift:
      heavy: 0.2
      deep: 0.1
      deep_heavy: 0.25
service:
  baseline_cpu_ms: 8
  timeout_ms: 1000
  max_parallel_parts: 4
  deep_cap: 0.5
  cost:
    baseline:
      upstream: 0.25
      feature: 0.2
      light: 0.55
      heavy: 0
    heavy:
      upstream: 0
      feature: 0
      light: 0
      heavy: 1.6
    deep:
      upstream: 0.75
      feature: 0.6
      light: 1.65
      heavy: 0
    deep_heavy:
      upstream: 0.75
      feature: 0.6
      light: 0
      heavy: 6.4
story: Random faults on steady.
traffic:
  load: 1.0
  burst:
    factor: 1.0
    mean_on_s: 0
    mean_off_s: 0
  size_sigma: 0.45
  client_sigma: 0.7
  idle_clients: 0
value:
  user_sigma: 0.6
  hint_sigma: 0.45
  outcome_noise_sd: 3
  outcome_delay_s:
  - 0.5
  - 3
  duplicate: 0.01
  missing: 0.02
warmup_s: 5.0
