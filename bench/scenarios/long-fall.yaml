schema: 1
name: long-fall
story: Load falls for ten seconds.
seed: 41
duration_s: 65
warmup_s: 20
traffic: {load: [[0, 1.25], [35, 1.25], [45, 0.4]]}
