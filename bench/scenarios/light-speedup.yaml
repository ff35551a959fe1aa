schema: 1
name: light-speedup
story: Under a light load, serving hosts get a quarter faster at once.
seed: 41
duration_s: 45
warmup_s: 20
traffic: {load: 0.55}
events: [{at_s: 0, kind: slow, target: [serving], speed: 0.8, ramp_s: 0, for_s: 35}]
