# On a busy machine, a caller that had closed its sending half was reset

- **Found by:** a run of the tests under load.
- **How it showed:** two cases of `TestNeitherEndCanTell` got a reset after 0.46 s, before the backend had been sent anything.
- **Cause:** the front and the proxy gave up a dial after 50 ms if the caller had sent its FIN. They took any slow dial for a full listen queue, even one whose thread had not run.
- **Fix:** a dial is given up only if the kernel shows its SYN unanswered at two looks 50 ms apart.
- **Test:** `TestASlowMachineDoesNotDropACallerThatHasClosedItsSendingHalf` in `internal/host/conduit`.
- **Cost:** a dead call is dropped 50 ms later. A half-closed caller is still dropped when the queue is really full, or the backend is over 100 ms away.
