schema: 1
name: dispatcher-faults
story: At peak, the dispatcher in use is killed, paused, and cut off from its clients, its gates and the controllers. Then two serve one cell.
seed: 1015
duration_s: 126
warmup_s: 30
groups:
  some: {pool: clients, fraction: 0.5}
events:
  - {at_s: 32, kind: crash, target: [one_dispatcher], how: kill, for_s: 5}
  - {at_s: 42, kind: stall, target: [one_dispatcher], spread_ms: 0, for_s: 5}
  - {at_s: 52, kind: partition, from: [one_dispatcher], to: [clients], both_ways: true, for_s: 5}
  - {at_s: 62, kind: partition, from: [clients], to: [one_dispatcher], on_heal: deliver_late, for_s: 5}
  - {at_s: 72, kind: partition, from: [one_dispatcher], to: [serving, feature, opportunistic], both_ways: true, for_s: 5}
  - {at_s: 82, kind: partition, from: [one_dispatcher], to: [serving, feature, opportunistic], on_heal: deliver_late, for_s: 5}
  - {at_s: 92, kind: partition, from: [one_dispatcher], to: [controller], both_ways: true, for_s: 7}
  - {at_s: 104, kind: partition, from: [one_dispatcher], to: [controller], both_ways: true, on_heal: deliver_late, for_s: 7}
  - {at_s: 116, kind: partition, from: [one_dispatcher], to: [some], both_ways: true, for_s: 5}
expect:
  harvest_min: 0.55
  checks:
    - {metric: harvest, window_s: [34, 35], min: 0.5, why: back within 2 s of a kill}
    - {metric: harvest, window_s: [34, 42], min: 0.55, why: and it stays back}
    - {metric: harvest, window_s: [44, 45], min: 0.5, why: back within 2 s of a pause}
    - {metric: harvest, window_s: [44, 52], min: 0.55, why: and it stays back}
    - {metric: harvest, window_s: [54, 55], min: 0.5, why: back within 2 s of a cut from the clients}
    - {metric: harvest, window_s: [54, 62], min: 0.55, why: and it stays back}
    - {metric: harvest, window_s: [64, 65], min: 0.5, why: back within 2 s of a cut that holds the clients' calls}
    - {metric: harvest, window_s: [64, 72], min: 0.55, why: and it stays back}
    - {metric: harvest, window_s: [74, 75], min: 0.5, why: back within 2 s of a cut from the gates}
    - {metric: harvest, window_s: [74, 82], min: 0.55, why: and it stays back}
    - {metric: harvest, window_s: [84, 85], min: 0.5, why: back within 2 s of a cut that holds the gates' jobs}
    - {metric: harvest, window_s: [84, 92], min: 0.55, why: and it stays back}
    - {metric: harvest, window_s: [94, 95], min: 0.5, why: clients move before the dispatcher's lease ends}
    - {metric: harvest, window_s: [94, 104], min: 0.55, why: and it stays back}
    - {metric: harvest, window_s: [106, 107], min: 0.5, why: and a lease that comes late changes nothing}
    - {metric: harvest, window_s: [106, 116], min: 0.55, why: and it stays back}
    - {metric: harvest, window_s: [118, 119], min: 0.5, why: two dispatchers share a cell's hosts}
    - {metric: harvest, window_s: [118, 126], min: 0.55, why: and it stays back}
  catches: a dispatcher that is waited for; calls that start after their cutoff; a dispatcher that keeps its clients with no gates or no lease
