schema: 1
name: quick-fall
story: Load falls by a third in two seconds.
seed: 41
duration_s: 55
warmup_s: 20
traffic: {load: [[0, 1.0], [35, 1.0], [37, 0.65]]}
