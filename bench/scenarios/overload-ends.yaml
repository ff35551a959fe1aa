schema: 1
name: overload-ends
story: Ebb has only ever seen serving hosts that are nearly full. Then they recover at once.
seed: 41
duration_s: 55
warmup_s: 20
events: [{at_s: 0, kind: slow, target: [serving], speed: 0.72, ramp_s: 0, for_s: 35}]
