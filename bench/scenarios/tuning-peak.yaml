schema: 1
name: tuning-peak
story: A case for tuning the dispatcher, which nothing is judged on.
seed: 7301
duration_s: 55
warmup_s: 20
traffic: {load: 1.0}
