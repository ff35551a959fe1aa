schema: 1
name: unseen-wide-hosts
story: Few, large hosts near peak. Run it with --hosts 13 --host-cores 16.
seed: 8801
duration_s: 70
warmup_s: 25
traffic: {load: 0.9, size_sigma: 0.55}
