pools:
  spare: {kind: opportunistic}
  features: {kind: store}
  front: {kind: local}
plans:
  heavy: {version: v1, mode: live, uses: {spare: 15ms}}
  deep:
    version: v1
    mode: live
    stages:
      - {name: features, pool: features, cost: 3ms}
      - {name: front, pool: front, cost: 200us}
      - {name: spare, pool: spare, cost: 15ms}
