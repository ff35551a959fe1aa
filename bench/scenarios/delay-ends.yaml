schema: 1
name: delay-ends
story: A slow network lasts long enough for the cutoff to follow it, and ends at once.
seed: 41
duration_s: 65
warmup_s: 20
traffic: {load: 0.8}
events: [{at_s: 20, kind: network, target: [serving], delay_ms: 10, jitter_ms: 3, loss: 0, for_s: 30}]
