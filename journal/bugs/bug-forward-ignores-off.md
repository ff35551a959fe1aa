# A client that was switched off still forwarded

**Found by:** Two testers, which are models, at 48a21cb.

**How it showed:** A middle tier with `EBB_OFF=1` sent on all 1,075 calls of its jobs.

**Cause:** Only `Do` read the switch.

**Fix:** `Forward` needs the switch on and a lease that is not stopped. A second choice checks the switch too.

**Test:** `TestExtraWorkThroughADispatcher`, "a client that is off forwards nothing", and `TestAFirstChoiceThatWasDroppedIsLateUnlessTheSecondHadItsTurn` in internal/client.

**Elsewhere:** A gate does not read `EBB_OFF`. That is the client's switch, and `gate.SetOff` is the gate's; docs/operations.md ran the two together.
