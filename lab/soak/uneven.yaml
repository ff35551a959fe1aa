schema: 1
name: uneven
story: Clients' rates differ tenfold, and a quarter of the shards get nearly half of the requests. It tries the cells that Ebb forms.
seed: 2017
duration_s: 40
warmup_s: 20
groups:
  trending: {pool: feature, fraction: 0.25}
traffic: {load: 0.7, client_sigma: 1.0}
events:
  - {at_s: 5, kind: hot, target: [trending], share: 0.45, for_s: 35}
expect:
  latency_slices: [trending]
