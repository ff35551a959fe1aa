schema: 1
name: calm
story: Peak load and no faults, for half a minute.
seed: 2702
duration_s: 32
warmup_s: 12
