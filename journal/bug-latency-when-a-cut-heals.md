# Baseline slowed when a cut healed (K4): not fixed

**Found by:** One pair of `synchronized-raise` at 150 hosts on many machines, [at scale](at-scale.md#a-cut-that-cut-nothing).

**How it showed:** p99 was 1.21 times the control's for 5 s, as 2,500 clients reconnected.

**Cause:** Not known. The suspects are 8 s of held records, and reopened dispatchers.

**What was done:** [Every backlog is now paced](bug-backlog-late-or-unpaced.md), but the lab's callers already were. By arithmetic, 28 of the lab's clients share a core and each may wake 400 callers a second, which is about a fifth of that core.
A front end of its own would spend under 1%. That is a lead and no more: the run needs many machines, and was not repeated. A slower first second was not built, since nothing here could have shown whether it helps.

**Test:** None. The simulator does not run the outbox, and no quick test shows a cause that is not known.
