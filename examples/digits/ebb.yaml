pools:
  spare: {kind: opportunistic}
plans:
  heavy: {version: v1, uses: {spare: 3ms}, mode: live, users: 100%}
