schema: 1
name: few-slow-hosts
story: Two slow hosts raise the tail and hardly the median. Then they recover at once.
seed: 41
duration_s: 65
warmup_s: 20
groups: {weak: {pool: serving, fraction: 0.125}}
events: [{at_s: 20, kind: slow, target: [weak], speed: 0.68, ramp_s: 0, for_s: 30}]
