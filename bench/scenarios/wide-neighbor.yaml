schema: 1
name: wide-neighbor
story: A neighbor takes a fifth of two hosts of four cores.
seed: 5101
duration_s: 26
warmup_s: 10
fleet: {hosts: 6, host_cores: 4}
events:
  - {at_s: 12, for_s: 10, kind: neighbor, share: 0.2, pick: 0.5, target: [serving]}
