# A replica's proxy forgot calls that timed out

- **Found by:** a tester, which is a model.
- **How it showed:** `ebb stop --wait` was confirmed while 6 calls ran, and a backend with 2 slots had 7.
- **Cause:** With no baseline to protect, the proxy hung up and freed the slot. That ends no handler.
- **Fix:** Every call that times out keeps its slot, holds up a stop and leaves a mark, and a replica inherits as other proxies do. Only warm-ups of a backend that has had no other work are given up.
- **Tests:** `TestAReplicasHungCallKeepsItsSlotAndHoldsUpAStopAcrossARestart` in `internal/host/proxy`.
- **Cost:** A backend that drops a call without closing its connection loses that slot until it is restarted.
- **Left:** A replica exits within its notice, and marks a call only at the timeout. Its successor knows of a younger call only while the backend keeps that connection open.
