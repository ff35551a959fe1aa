# A stalled backend behind the proxy ran calls after the cap had forgotten them (open for stalls over 30 s)

**Found by:** Two testers, which are models.

**How it showed:** A backend behind `ebb proxy` was paused for 0.7 s during a burst. It then began 40 calls in 0.9 s, under a cap of 20 a second. With steady traffic and a pause of 2 s, it began 30.

**Cause:** A call that was given up [counted until its deadline](bug-withdrawn-job-draws-late.md), and one that its gate gave up counted no longer at all. But it stayed in the backend's queue, and its gate said nothing when it ended at last.

**Fix:** Each frame from a gate lists, in `lingering`, the jobs that were given up and whose handlers still run. The dispatcher counts such a job until a frame from after its deadline does not list it. Silence proves nothing. While it waits, it pings the gate every 100 ms or so. Both testers' cases now stay within the cap.

**Tests:** `TestACallThatOutlastsItsDeadlineStillCountsAgainstTheCap` and `TestABackendThatHangsDoesNotKeepTheCapForGood` in `internal/dispatch`, and `TestAJobThatWasGivenUpIsListedUntilItsHandlerReturns` in `internal/host/sched`. The first was expected to fail. Its gate now lists the job, since one that answers a ping and lists nothing has said that the job is over.

**Cost:** One new field, which a relay of 0.4 ignores. A gate of 0.4 lists nothing, so the old bug stays until both are upgraded: each mixed pair served plans, and passed the cap after a pause. A call that is given up keeps its room for up to a round trip more. A stalled backend, or a silent gate, keeps the room of the calls that it holds for up to 30 s. If those fill the cap, plans on healthy hosts are `capped` meanwhile.

**Wrong guess:** That a gate would need to send a frame at each such end. Pings do, and a gate of 0.4 answers them too, so the dispatcher need not know a gate's version.

**What remains:** After 30 s the room is given back with no proof, or one backend that hangs would keep the cap from all the others. It is also given back at the deadline if the gate's connection ends before the gate has listed the job. Only the backend could close these gaps, by dropping calls that are overdue. `TestACallCountsAgainstTheCapHoweverLongItsBackendStalls` is expected to fail.
