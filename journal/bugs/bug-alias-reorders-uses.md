# A YAML alias reordered a plan's stages

**Found by:** A tester, which is a model, at 48a21cb, in a later pass.

**How it showed:** `uses: {model: 1ms, rerank: *cost}` put `rerank` first, with the draw.

**Cause:** Stages were sorted by where each value stood, and an alias stands where its anchor does.

**Fix:** They follow the order of the keys.

**Test:** `TestAnAliasKeepsTheOrderOfUses` in internal/ops/config.
