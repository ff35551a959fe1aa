schema: 1
name: stutter
story: Slow serving hosts also freeze for 15 ms, twenty times a second, until baseline overloads them.
seed: 1009
duration_s: 10
warmup_s: 2
groups:
  older: {pool: serving, fraction: 0.25, speed: 0.85}
traffic: {load: 0.8, size_sigma: 0.6, client_sigma: 1.0}
events:
  - {at_s: 4.0, kind: slow, target: [older], speed: 0.75, ramp_s: 2, for_s: 6}
  - {at_s: 4.0, kind: stall, target: [older], for_s: 0.015, repeat: {every_s: 0.05, times: 40}}
