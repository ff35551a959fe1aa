# Changed tests, reviewed

The reviewer is a model, and wrote none of the tests. The rule: a failing test may be replaced only if it was itself wrong, and only by one as strict.
Old tests were run against b60687f. A row marked *read* was judged from the code and the journal, and not run. What was put back passed 10 runs of 10.

The verdicts are **as strict**, **old wrong** (weaker, but the old test was wrong) and **old right** (weaker, and the old test was right).

## Changes before the release

| Change | Verdict | Evidence |
|---|---|---|
| K42: the audit's `awaitService` (21cadd4, 67945f0) | Old wrong | It could wait for an outcome whose caller gives up by design, as a tenth do. It waits for one given outcome again, and passed one run. That does not explain the failure under `-race`. |
| K44: requests inside a killed front end (047e9fc) | **Old right** | *Read.* More are lost than in the control (33 against 18 on the rig), and the run now passes. No design that holds replies avoids it, and the guarantees state the exception. The excess has no bound, though each request's stay has. |
| K44: a control's timeouts make the run inconclusive | **Old right** | *Read.* One timeout in the control turns any number of treated timeouts from broken to inconclusive. It is never a pass. |
| K44: latency put down to the machine | As strict for the verdict | *Read.* The run still fails, but its harvest counts. |
| K44: decay (0deeea5, 82791f3, de757f2) | Old wrong | The first rule joined faults that no process could tell from none. Each fault keeps its 5 s, and the rule's tests pass. |
| K44: whom late work is blamed on (bfea6cf) | As strict | *Read.* It also catches a stand-in that was cut off. |
| K45: hosts kept off packet cores (3b3d039); fewer hosts a VM, more relays, slow machines replaced | **Old right** | *Read.* The old layout showed real timeouts, 1,558 against 0. The guarantees state the limit, but it is not fixed, and the rig now avoids it. |
| K45: freezes on a ramp (edd1686) | Old wrong | *Read.* No scenario asked for them. None in `scenarios` stalls serving hosts, so that is untested. |
| K45: replicas' garbage from 64 to 8 MB (5b36676) | **Old right** | *Read.* A replica of 64 MB is no fault of the rig. The time to shed after a reset now holds only for small processes. |
| K45: the waker (0d4cb6f); the audit's slow share (1edc311) | As strict | *Read.* The waker delayed clients itself. At 1/16, half of the load never reached a dispatcher. |
| K47: `TestAnyFramesInAnyOrder`, 300 seeds to 120 | Old right; **put back** | It takes under a second, or 8 s under `-race`. |
| K47: stolen time's waits, blame and two deleted cases (9449c75) | Old right; **put back** | Waits of 20 and 35 s, a blame of 0.3, a steady loss of 2%, and gates that return to their usual loss. The last uses 3.5%, since 2% now brings no cut. |
| K47: a loss of 1% that extra work causes | **Old right** | It brings no cut: work is 0.99 at first (0.05 to 0.3 was asked), then 0.97 (0.2 to 0.6), with a loss all the time (at most 0.3). It was dropped on purpose, and by the policy's own estimate costs 5% of p99, which is within the promise. |
| K47: the depth of a cut for stolen time | **Old right** | Even at a loss of 5%, work is 0.48 at first (at most 0.3) and 0.72 later (at most 0.6). The host loses that 5% for 19% of the time. |
| K47: baselines at a third of usual (1adad95) | **Old right** | The cutoff falls to 25.4 ms of 50, where 25 was asked. The test also gained a margin and ten usual baselines. Without those, one cache hit cuts it to 28.5 ms (at least 45). |
| K47: the checker's trials left out under `-race` (8c435b6) | As strict | *Read.* `.ci/run` runs them without it. |
| K47: the pace at 200 records/s only (cb248c1) | As strict | 4e0c017 already put back 30 and 80. They pass. |
| K47: `TestQuietPeriodsJudgeABaselineWithTwoSpeeds` | A gap, and no replacement | If half of 300 requests/s are slow, a doubling brings no cut in 30 s: the limit is 1, where the other cases ask for 0.6. The test returns early, and reports nothing. |
| K47: a connection for each reference request (a044550) | As strict | *Read*, in [an earlier review](independent-check.md#changed-tests). |

Since this review, [what a killed front end excuses has a bound](bugs/bug-checker-excused-too-much.md), [replicas have their garbage back](bugs/bug-large-replica-dies-slowly.md), [serving hosts are stalled](bugs/bug-single-windows-break.md), and [a host that carries packets cuts extra work](bugs/bug-squeezed-host-times-out.md).

## Two claims

| Claim | Verdict | Evidence |
|---|---|---|
| [K43](bugs/bug-mass-reclaim-check.md): the old check was wrong | Right | It reads 0.73 at 2145e9a and today, and 0.83 before any replica is lost. |
| K43: the check is back | Only its limits are | Of its 0.94, 0.21 is `web`'s overload, counted for `spot`. So it asks `spot` for 0.64 of its booking, and ea7f99c's check already asks for 0.67. Both fail if replicas are ramped. |
| [K41](bugs/bug-stolen-time-tests.md): no rule passes the old case and protects latency | Right for the steady case only | A mean share of 1 allows no cut, and without one the two hosts read the same. So that case was wrong. The two bursts allow cuts, and moving one constant does not show that no rule passes them. They are **old right**: 0.85 against 0.9, and 0.19 against 0.95. The expected failure had no floor, and was given one after this review. |

## Changes since 48a21cb

No test file was deleted, and nothing in `scenarios`, `bench/scenarios` or `lab/check` changed.

| Change | Verdict | Evidence |
|---|---|---|
| The audit's held replies | As strict | The grace falls from 250 to 25 ms, and in the live test from a minute to a second. A pause excuses only its own length. A late timer excuses a hold, but one over 100 ms was a pause before. The timer shares the client's process, so a delay that the SDK causes to both is excused. |
| The audit's large requests | As strict | One in 21, none with the capped stage. A run with no split plan is untested. The live test served 314. |
| `TestOldDisksWaitForConfiguredNodesThatTheyHaveNotHeardOf` | As strict | The old set-up hangs, since a fifth seat is now refused while a voter is down. The new one restarts the same three stale disks, with the same checks. `growth_test.go` tests the refusal. |
| The Windows build | As strict in CI | `.ci/run` builds the same packages, and they build. `go test` no longer does. |
| `TestANearlyFullLedgerRefusesAndRecovers`: the leader alone | Old right; **put back** | It still refuses until it hands over, as the documents say. |
| `TestOnlyAWrappedLimiterKeepsTheCap` drops the shipped limiter | **Old right** | It gives 0.990 of the cap, where 0.999 was asked. That costs only harvest. The test now compares two limiters that are not shipped. |
| `TestBuckets`, `TestTheSliceBoundsDraws` | Old wrong | *Read.* A slice counts only after a second, since the old bucket let a second see twice the cap. `TestNoSecondSeesMoreThanTheCap` is stricter. |
| The front: a baseline that is cut short | Old wrong | It asked that a plan cover for a failure. `TestABaselineThatIsCutShortIsNotReplaced` has the same answer, and asks the opposite. |
| `TestBaselineIsTheSameByteForByte` allows `Connection: close` | Old wrong | It fails on that header, which tells of the backend's close and is documented. Only the last answer may have it. |
| The leader's fleet starts a lease after the first election | Old wrong | Six tests fail without it. A controller that is made anew must wait out earlier leases. |
| `TestFloorOutlivesTheNodeThatSetIt`: learner for follower | As strict | Only the state's name changed. |
| `ebb value`: no net value without costs; ids from 1; no estimate from equal outcomes | Old wrong | The first two fail as they were. Net value has its own tests, and real ids start at 1. The third was *read*. |
| The front's limits on holds, and `NewAddress`, in fixtures | As strict | No test fails for want of them. Both behaviors have their own tests. |
| The slow snapshot; the audit's and the policy's other cases; `dispatch`, `meter`, `crowding`, `choose`, `place`, `spelling`, `ledgerclient` and the harnesses | As strict | *Read.* Helpers moved, names changed, or cases were added. The snapshot's test now also judges runs with an election. |

## The replacement for `extra-cut-short-served-enhanced`

| Script | 48a21cb | b60687f |
|---|---|---|
| Old | Fails, with 9 partial replies | Cannot start: it waits for enhanced replies with no stated end |
| New | Fails, with 13. Passes with no kills. | Passes, with 16 answers cut |

**The old script was wrong, and the new one is as strict.** The old one needed replies that its own description allows a fix to refuse.
The new one keeps the three kills and the check, proves that each kill cut an answer, adds two framings, and counts failed requests.

## Later changes

Two more testers, which are models and wrote none of these, judged them at 36dd011, by reading unless a run is named.

| Change | Verdict | Evidence |
|---|---|---|
| The simulator charges a held message once (3dd9020) | Old wrong | It charged the sender when the message was sent, and again when the cut healed. Receivers still pay for the burst. Only the new unit test guards it, since the scenario passed by chance with three pairs. |
| `leasedGateOf` tells its gate of one baseline call (296d9ef) | The same assertions | A gate that knows no baseline pauses no job, so two tests fail without it (run). A call of a minute keeps the check for stalls out of these tests. `sched` has its own. |
| `schedule.strike` waits for `ebb members` to show a whole group (c31d190) | Old wrong | It went by the leader's roster, and the documented limit goes by `ebb members`. The new wait fails if the group is never whole. |
| `choose`: baselines at a third of usual | Put back | Its check on one cache hit did not reach the new floor, which had a bug there. |
| `NoQuietPeriods` also turns the safe start off | Weaker as a control | A test that breaks with it shows only that one of the two is needed. |
| `TestOnlyAWrappedLimiterKeepsTheCap` has the shipped limiter again (9113dd8) | An expected failure | It gives 0.990 of the cap, against 0.999. |
| The tests of two speeds, lulls, slips, folders, rosters and pace | As strict | Cases were added, or inputs followed the product. One order of words in the roster's test was dropped with its rule. |

## Changes for busy machines

Three more testers, which are models and wrote none of these, judged them by reading.

| Change | Verdict | Evidence |
|---|---|---|
| The real pair, the live audit and the digits example excuse a starved client (f169570, 839aa35, 9faf7d3, ab7d34f) | Old wrong on a busy machine, and **still weaker** | The first reviewer found that they took Ebb's word, and the second that [outside evidence](bugs/bug-tests-took-ebbs-word.md) was too easy to get. Both sets of advice were then applied. On a machine that stalls, they still owe no enhanced reply, and the audit no recovery or takeover. |
| Slow tests left to CI (44a5327, 42beac9, b16b20c) | As strict in CI | Their bodies are unchanged. |
| The proxy's rest, the unread replica, a copy, `promtool`, two ledger tests, `explain` and the copied folder (6728129, 98bb23d, 1318415, 2ae4422, 5ecec72, f11b936) | As strict | Each raced, or needed a speed that nothing promises. |
| The silent peer skips if its socket filter is refused (2e18cbc) | As strict | It runs wherever it ran before. |
| [The interleaved run's longer warm-up](bugs/bug-interleaved-test-measured-the-safe-start.md) (e17eb78), judged by a fourth | Old wrong | It keeps the ratio, and adds a floor. It no longer covers a run's first 30 s. |
