schema: 1
name: vanish-and-stall
story: The losses of mass-reclaim and mass-stall in one short run, for fleets that are dear to rent.
seed: 2003
duration_s: 70
warmup_s: 20
events:
  - {at_s: 26.2, kind: reclaim, target: [opportunistic], notice_ms: 0, spread_ms: 50, how: reset, for_s: 5}
  - {at_s: 44.1, kind: stall, target: [opportunistic], spread_ms: 10, for_s: 6}
  - {at_s: 62.7, kind: reclaim, target: [opportunistic], notice_ms: 0, spread_ms: 50, how: silent, for_s: 5}
expect:
  checks:
    - {metric: attempt_ratio, window_s: [26.2, 27.2], plan: deep, reference_s: [20, 26], max: 1.15, why: lost heavy work does not stampede into deep}
    - {metric: attempt_ratio, window_s: [44.1, 45.1], plan: deep, reference_s: [38, 44], max: 1.15, why: nor in a stall}
    - {metric: attempt_ratio, window_s: [62.7, 63.7], plan: deep, reference_s: [57, 62.5], max: 1.15, why: nor in a silent loss}
    - {metric: attempt_ratio, window_s: [44.3, 50], plan: heavy, reference_s: [38, 44], max: 0.05, why: a frozen pool gets no work}
  catches: a fallback that adds load; waiting for a timeout
