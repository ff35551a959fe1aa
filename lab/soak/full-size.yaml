schema: 1
name: full-size
story: At peak, every replica goes within 50 ms, first with notice and then silently. Then a third of the dispatchers are killed.
seed: 2018
duration_s: 62
warmup_s: 20
fleet:
  zones: {a: {}, b: {}, c: {}}
events:
  - {at_s: 26.2, kind: reclaim, target: [opportunistic], notice_ms: 200, spread_ms: 50, how: reset, for_s: 5}
  - {at_s: 40.7, kind: reclaim, target: [opportunistic], notice_ms: 0, spread_ms: 50, how: silent, for_s: 5}
  # Each of these takes the next relay, so together they take a third of 60. Keep one for each three relays.
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
  - {at_s: 54.4, kind: crash, target: [one_relay], how: kill, for_s: 5}
expect:
  checks:
    - {metric: attempts, window_s: [26.3, 31.2], plan: heavy, max: 0, why: nothing is sent to replicas that gave notice}
    - {metric: attempt_ratio, window_s: [26.2, 27.2], plan: deep, reference_s: [21.2, 26.2], max: 1.15, why: lost heavy work does not stampede into deep}
    - {metric: attempt_ratio, window_s: [40.7, 41.7], plan: deep, reference_s: [35.7, 40.7], max: 1.15, why: nor without notice}
    - {metric: attempt_ratio, window_s: [56.4, 57.4], reference_s: [50, 54.4], min: 0.9, why: extra work is back within 2 s of the dispatchers' death}
  catches: a fallback that adds load; waiting for a timeout; the cells of dead dispatchers swamping the others
