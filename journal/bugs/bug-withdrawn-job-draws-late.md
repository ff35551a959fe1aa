# A paused gate ran withdrawn jobs after the cap had forgotten them

**Found by:** A tester, which is a model.

**How it showed:** With a cutoff of 900 ms, `max_added_wait` of 100 ms and a gate paused for 0.7 s, handlers began 40 calls in 0.95 s under a cap of 20 a second.

**Cause:** The dispatcher dated a job's draw to when it sent the cancellation, or lost the gate. But the gate reads the job first, and may start it until its deadline.

**Fix:** A job that is given up with no word from its gate counts until a second after that deadline. The tester's script then had at most 20.

**Rejected, by reading:** Ending it when the gate has seen the job, which may then still be queued there. Asking the gate to confirm each cancellation, which adds a frame to save a little harvest.

**Test:** `TestAJobThatItsGateMayYetStartCountsAgainstTheCapUntilItsDeadline` in `internal/dispatch`.

**Cost:** Such a draw keeps its room for the rest of its cutoff, and up to 100 ms more. A backend that stalls [can still run a call after its deadline](bug-stalled-backend-draws-late.md).
