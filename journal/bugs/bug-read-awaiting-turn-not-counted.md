# A plan was served while its reads awaited their turn

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A plan began three reads under its own timeout, and returned what it had. Five to eight replies in a run were enhanced and lacked rows.

**Cause:** A read was counted only once it had its turn.

**Fix:** The wait is part of the counted call, and also ends with the read's own context. Every adapter and the agent go through it.

**Tests:** `TestAPlanThatReturnsWhileAReadAwaitsItsTurnIsNotServed` in internal/client.
