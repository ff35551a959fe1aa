schema: 1
name: serving-stall
story: Serving hosts freeze with their connections open. First one in eight, briefly and often, then a quarter for half a second, then all at once.
seed: 1027
duration_s: 60
warmup_s: 20
groups:
  twitchy: {pool: serving, fraction: 0.125}
  paused: {pool: serving, fraction: 0.25}
traffic: {load: 0.8}
events:
  - {at_s: 22.3, kind: stall, target: [twitchy], for_s: 0.06, repeat: {every_s: 1.1, times: 8, jitter_s: 0.4}}
  - {at_s: 36.6, kind: stall, target: [paused], spread_ms: 50, for_s: 0.5}
  - {at_s: 48.2, kind: stall, target: [serving], spread_ms: 20, for_s: 0.25}
expect:
  promises: {latency: hold, no_failures: hold}
  catches: a cutoff that follows a stall up and stays there; plans that pile onto a host as it thaws
