schema: 1
name: held-wide-sizes
story: Requests and clients differ widely in size, and hints are poor.
seed: 9002
duration_s: 75
warmup_s: 30
traffic: {load: 0.8, size_sigma: 0.8, client_sigma: 1.3}
value: {hint_sigma: 0.9}
