pools:
  serving: {kind: reserved}
  features: {kind: reserved, sharded: true}
  ranker: {kind: opportunistic}
endpoints:
  home: {}
caps: {candidates: 1125000/s}
plans:
  heavy:
    mode: live
    users: 100%
    stages: [{name: heavy, pool: ranker, cost: 12.8ms}]
  deep:
    mode: live
    users: 100%
    stages:
      - {name: upstream, pool: serving, cost: 6ms, draws: {candidates: 1500}}
      - {name: feature, pool: features, cost: 4.8ms}
      - {name: light, pool: serving, or: ranker, cost: 13.2ms}
  deep_heavy:
    mode: live
    users: 100%
    stages:
      - {name: upstream, pool: serving, cost: 6ms, draws: {candidates: 1500}}
      - {name: feature, pool: features, cost: 4.8ms}
      - {name: heavy, pool: ranker, cost: 51.2ms}
