schema: 1
name: sudden-lull
story: Load falls by two thirds in half a second, and baseline's tail with it.
seed: 41
duration_s: 55
warmup_s: 20
traffic: {load: [[0, 1.15], [35, 1.15], [35.5, 0.4]]}
