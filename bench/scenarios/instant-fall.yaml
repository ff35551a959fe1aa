schema: 1
name: instant-fall
story: Two fifths of the peak load leave in an instant, so the window that spans it has replies that were held before it.
seed: 100
duration_s: 27
warmup_s: 5
traffic: {load: [[0, 1], [21.7, 1], [21.701, 0.6]]}
