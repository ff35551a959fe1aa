schema: 1
name: unseen-dear-baseline
story: Baseline costs 14 ms, so tails and cutoffs are long.
seed: 8802
duration_s: 70
warmup_s: 25
service: {baseline_cpu_ms: 14}
traffic: {load: 0.5, client_sigma: 1.0}
