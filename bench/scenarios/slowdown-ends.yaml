schema: 1
name: slowdown-ends
story: Every serving host is slower for half a minute, and recovers at once.
seed: 41
duration_s: 65
warmup_s: 20
events: [{at_s: 20, kind: slow, target: [serving], speed: 0.78, ramp_s: 0, for_s: 30}]
