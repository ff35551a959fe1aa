# A monitor's HEAD made other callers' requests fail

- **Found by:** a tester, which is a model.
- **How it showed:** gunicorn sends a body after its answer to `HEAD`. With ten such checks a second through the front, 8 of 3,503 predictions were reset.
- **Cause:** The monitor's backend connection was lent out 2 ms after its answer, and the late body was read as the next caller's answer.
- **Fix:** [No connection is lent](bug-caller-gets-anothers-answer.md).
- **Tests:** `TestWhatOneCallerLeavesOnAConnectionReachesNoOther` in `internal/client/front`.
