duration_s: 40.0
events:
- at_s: 21.241
  for_s: 7.05
  how: kill
  kind: crash
  target:
  - some
- at_s: 0.921
  for_s: 4.976
  how: kill
  kind: crash
  target:
  - few
- at_s: 36.303
  for_s: 7.547
  kind: clock
  step_s: 2124.832
  target:
  - clients
- at_s: 13.8
  for_s: 7.156
  kind: slow
  ramp_s: 1.286
  speed: 0.835
  target:
  - few
- at_s: 23.863
  for_s: 3.649
  how: instant_error
  kind: misreply
  probability: 0.453
  target:
  - half
- at_s: 36.026
  for_s: 9.638
  how: kill
  kind: crash
  target:
  - few
- at_s: 37.085
  for_s: 9.654
  kind: hot
  share: 0.288
  target:
  - shard
- at_s: 21.508
  cold:
    for_s: 1.898
    speed: 0.355
  for_s: 8.81
  how: silent
  kind: reclaim
  notice_ms: 0
  spread_ms: 34.336
  target:
  - opportunistic
- at_s: 3.999
  for_s: 8.334
  how: instant_error
  kind: misreply
  probability: 0.527
  target:
  - opportunistic
- at_s: 4.122
  for_s: 0.886
  how: kill
  kind: crash
  target:
  - one_dispatcher
- at_s: 22.743
  factor: 3.949
  for_s: 9.466
  kind: cost
  ramp_s: 0.809
  resource: heavy
- at_s: 7.408
  for_s: 5.012
  kind: neighbor
  pick: 0.05
  ramp_s: 1.563
  share: 0.134
  target:
  - serving
expect:
  latency_slices:
  - spared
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
name: random-9700137
schema: 1
seed: 9700137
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
