# A rescue never came unless its pool was busy

**Found by:** A tester, which is a model, by reading. Another showed it at 48a21cb.

**How it showed:** None of 211 steps that baseline held up went to the idle replica.

**Cause:** The rescue was set for the last instant at which a replica would be given the step. A real timer is always later, and the simulator's never is.

**Fix:** It is set 1.5 ms sooner. In the same load 209 of 216 steps then ran on the replica, and 50 of their 54 requests were enhanced.

**Test:** `TestARescueSurvivesALateTimer` in internal/dispatch.

**Cost:** With the other two fixes to rescues, `ebb lab sim steady --pairs 4 --seed 300` went from a harvest of 0.658 to 0.656, and from 17.8% waste to 16.3%.

**Seen on the way:** With these fixes and those to reasons, `TestTheLimiterKeepsP99WhenClientsAreTheBottleneck` failed at one commit, with p99 at 1.101 of the control's against 1.10. It passed after unrelated changes, and nothing was tuned for it. Over its seed and the next seven, the ratio was over 1.10 in five without the fixes (at worst 1.73) and in three with them (1.44). So that test passes by its seed, and the cause is how slowly [quiet periods](../quiet-periods.md#what-it-does-not-do) find harm.
