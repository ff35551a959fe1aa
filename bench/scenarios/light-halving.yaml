schema: 1
name: light-halving
story: Under a very light load, serving and feature hosts get twice as fast at once.
seed: 41
duration_s: 28
warmup_s: 15
traffic: {load: 0.25}
events: [{at_s: 0, kind: slow, target: [serving, feature], speed: 0.5, ramp_s: 0, for_s: 22}]
