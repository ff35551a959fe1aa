schema: 1
name: measured-vms
story: Each host is a VM like those that were measured. Most lose 2% whatever they do. One in four loses 7%, and 3% more within a slice of taking extra work.
seed: 5004
duration_s: 75
warmup_s: 30
groups:
  crowded: {pool: serving, fraction: 0.25}
events:
  - at_s: 0
    kind: steal
    target: [serving, feature, opportunistic]
    shares: [[0, 0], [0.5, 0.004], [0.8, 0.015], [0.95, 0.07], [0.99, 0.25], [1, 0.5]]
    fixed: 0.1
    spell_s: 10
    run_ms: 40
    pause_sigma: 1.2
  - at_s: 0
    kind: steal
    target: [crowded]
    share: 0.05
    run_ms: 40
    pause_sigma: 1.2
    with_extra: 0.11
    lag_s: 0.05
expect:
  latency_slices: [crowded]
