schema: 1
name: cut-heals
story: The cut of synchronized-raise alone. Every client loses the control plane for 8 s, and comes back at once with the records that it held.
seed: 2704
duration_s: 30
warmup_s: 10
traffic: {load: 0.85, idle_clients: 4}
events:
  - {at_s: 14, kind: partition, from: [clients], to: [controller], both_ways: true, for_s: 8}
