# A local stage slept on an idle front end with one core

**Found by:** A tester, which is a model, during the work on 0.5.

**How it showed:** A stage of 25 ms got 10 ms of its 47, and no plan was served.

**Cause:** With every core in use, a stage napped so that the network would be read. In an otherwise idle process, a nap of 50 µs lasts a millisecond.

**Fix:** It polls the network, as a gate does, and naps only if something then waits. The case serves 76 plans of 83.

**Tests:** `TestAStageOnTheOnlyCoreDoesNotSleepWhileNothingElseWantsIt` in internal/client/cores.
