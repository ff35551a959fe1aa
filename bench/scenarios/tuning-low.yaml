schema: 1
name: tuning-low
story: A case for tuning the dispatcher, which nothing is judged on.
seed: 7101
duration_s: 55
warmup_s: 20
traffic: {load: 0.45}
