# Guardrails in many segments overrun the ledger's memory

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** With 16 plans, 8 guardrails and 128 segments, a node passed 2 GiB.

**Cause:** By reading: each guarded outcome has a whole estimator, and a checkpoint writes them all as one value. So many cells seal a block every second or so, and every eighth block brings a checkpoint.

**Fix:** None yet, for lack of time. I drafted cells with no history for guardrails, and dropped that unrun: by arithmetic it saves under half. It needs checkpoints that write cells one by one, which changes the stored format.

**Test:** `TestOneServicesGuardrailsFitInTheLedgersMemory` is expected to fail. It scales up a sample of cells.
