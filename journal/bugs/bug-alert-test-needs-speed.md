# The test of the alert rules needed speed

**Found by:** Ten test programs at once on eight busy cores, with `GOMAXPROCS=32`.

**How it showed:** `TestAlertRules` failed twice, since `promtool` had not ended within 90 s.

**Cause:** The test was wrong. `promtool` computes for 15 s on two cores, and its speed says nothing about the rules.

**Fix:** The test waits for it to end, within `go test`'s own limit, and has it collect garbage less often. The cases are the same.
