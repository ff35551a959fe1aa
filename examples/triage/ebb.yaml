pools:
  model: {kind: opportunistic, cost_per_hour: 0.90}
plans:
  # A real roll-out starts at mode: shadow, then dark, then live for 1% of users.
  classify: {version: v1, uses: {model: 15ms}, mode: live, users: 100%}
