# Baseline slowed when a cut healed (K4): not fixed

**Found by:** One pair of `synchronized-raise` at 150 hosts on many machines, [at scale](../at-scale.md#a-cut-that-cut-nothing).

**How it showed:** p99 was 1.21 times the control's for 5 s, as 2,500 clients reconnected.

**Cause:** Not known. The suspects are 8 s of held records, and reopened dispatchers.

**What was done:** [Every backlog is now paced](bug-backlog-late-or-unpaced.md), but the lab's callers already were. By arithmetic, 28 of the lab's clients share a core and each may wake 400 callers a second, which is about a fifth of that core.
A front end of its own would spend under 1%. That is a lead and no more: the run at that size needs many machines. A slower first second was not built, since nothing here could have shown whether it helps.

**On one machine:** It does not repeat. `ebb lab run bench/scenarios/cut-heals.yaml --hosts 16 --work timed --pairs 3 --no-more-pairs` has as many clients on a core, 265 in all, on eight cores of a busy VM at 5d83e2e.

| Seeds | p99 over the control's: whole run, worst window | Void windows | p99 in the half second of the heal, ms: treated, control | Pick-up lag at p99 then |
|---|---|---|---|---|
| 2704 to 2706 | 1.04, **1.17** | 26% | 43, 45 | 10.8, 9.2 |
| 2707 to 2709 | 0.98, 1.04 | 9% | 36, 35 | 4.0, 0.6 |

Both verdicts are inconclusive. Held records were acknowledged over about 1.25 s, at some 4,000 a second. The window of 1.17 is the one with the heal, but its slow requests are mostly in one pair, whose clients also stalled before the cut.
The other five pairs showed no such rise. A client that such a backlog does starve now [starts fewer plans](bug-starved-front-end.md).

**Test:** None. The simulator does not run the outbox, and no quick test shows a cause that is not known.
