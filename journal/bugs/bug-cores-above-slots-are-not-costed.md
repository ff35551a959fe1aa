# A server with more cores than slots was costed by its slots

- **Found by:** a tester, which is a model.
- **How it showed:** With `Slots: 2, Cores: 16`, `ebb value` showed a loss of over 3 as a sure profit of 1.95.
- **Cause:** The gate reported no more cores than slots.
- **Fix:** It reports the stated cores.
- **Tests:** `TestSlotsCountAsTheCoresBehindThem` in `gate`, which had asserted the wrong figure.
