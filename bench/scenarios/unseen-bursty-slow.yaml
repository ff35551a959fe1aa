schema: 1
name: unseen-bursty-slow
story: Bursts of traffic, and a quarter of the serving hosts are slow.
seed: 8805
duration_s: 70
warmup_s: 25
groups:
  old: {pool: serving, fraction: 0.25, speed: 0.8}
traffic: {load: 0.7, burst: {factor: 1.3, mean_on_s: 2, mean_off_s: 5}}
