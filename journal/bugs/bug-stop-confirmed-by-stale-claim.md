# A stop was confirmed while a gate said that it still ran extra work

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** After a gate had moved to another relay, `ebb stop --wait` returned about 5 s before its handler did. It also said "every gate" of gates that it could not hear (K35).

**Cause:** The old relay repeats a gate's last claim for 1.5 s, and the book took any claim. A gate whose lease had run out counted as stopped.

**Fix:** The book ignores a claim that is older than the one it holds. An account is idle only once the gate has said so, after its last grant to work. The others are counted as `unheard`, and the command says how many. A new leader opens an account for each listed gate.

**Test:** `TestAClaimThatAnotherRelayRepeatsConfirmsNothing` and `TestOnlyAGateThatSaysSoCountsAsStopped` in internal/control/lease.
