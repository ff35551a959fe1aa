duration_s: 40.0
events:
- at_s: 26.098
  both_ways: true
  for_s: 0.744
  from:
  - controller
  kind: partition
  on_heal: drop
  to:
  - opportunistic
- at_s: 6.623
  for_s: 6.826
  how: empty_disk
  kind: crash
  target:
  - value_store_leader
- at_s: 0.712
  for_s: 6.382
  how: power_loss
  kind: crash
  target:
  - value_store_leader
- at_s: 0.375
  for_s: 1.473
  how: graceful
  kind: crash
  target:
  - one_dispatcher
- at_s: 36.712
  for_s: 0.606
  how: kill
  kind: crash
  pick: 1
  repeat:
    every_s: 2.813
    jitter_s: 0.2
    times: 8
  rolling: true
  target:
  - controller
- at_s: 0.983
  for_s: 4.09
  kind: neighbor
  ramp_s: 2.156
  share: 0.748
  target:
  - half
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
name: random-12200376
schema: 1
seed: 12200376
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
