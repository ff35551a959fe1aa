schema: 1
name: one-bad-vm
story: Two serving hosts of sixteen lose time at once for their own extra work, four times as much as any VM that was measured. The others lose none.
seed: 5005
duration_s: 75
warmup_s: 30
groups:
  bad: {pool: serving, count: 2}
events:
  - at_s: 0
    kind: steal
    target: [bad]
    share: 0.01
    run_ms: 40
    pause_sigma: 1.2
    with_extra: 0.6
    lag_s: 0.05
expect:
  latency_slices: [bad]
