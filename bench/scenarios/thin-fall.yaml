schema: 1
name: thin-fall
story: Thin traffic on a slow network, which recovers.
seed: 41
duration_s: 80
warmup_s: 20
traffic: {load: 0.1}
events: [{at_s: 0, kind: network, target: [serving], delay_ms: 5, jitter_ms: 1, loss: 0, for_s: 50}]
