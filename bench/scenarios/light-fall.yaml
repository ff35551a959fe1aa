schema: 1
name: light-fall
story: A light load falls to a third in two seconds.
seed: 41
duration_s: 45
warmup_s: 20
traffic: {load: [[0, 0.7], [35, 0.7], [37, 0.25]]}
