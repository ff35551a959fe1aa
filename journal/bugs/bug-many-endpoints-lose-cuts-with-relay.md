# With many endpoints, a relay's death lifted the cuts

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** With 63 long names, the plan went from 2 attempts a second to over 90.

**Cause:** A state of over 16 KiB was not handed over at all.

**Fix:** Levels, cutoffs and evidence are left out as far as need be. Cuts never are.

**Test:** `TestEveryCutIsHandedOverHoweverLargeTheState` in internal/dispatch.

**Cost:** With every plan cut on every endpoint, and the longest names, each client is sent about 320 KB of state with its cell's terms.
