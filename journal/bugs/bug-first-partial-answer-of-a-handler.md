# A gate served the first partial answer of a handler that forwarded late

**Found by** a model, reading [an earlier fix](bug-late-call-served-again.md), which gave only clients a trial hold.

**How it showed.** A handler left its `Forward` to a goroutine that called 2 ms later, and returned. With a real relay, client and gates in one process, the first of 20 requests was labeled enhanced, in 5 runs of 5. Each new gate process would serve one such reply.

**Cause.** The answer left at once, so the ban came after it. There was also a gap between the look at the handler's calls and the end of its context. A call that began in it was never noticed.

**Fix.** A gate holds the first 8 answers of each plan and method for 20 ms, or a quarter of the job's time left if that is less. The same 5 runs then served none.
The job gives its core back first (`Scheduler.Returned`). Otherwise the hold would be learned as its cost, and the gate would refuse the next jobs as too slow.
A call now joins the job's calls before it looks at the context, and the gate looks at the calls again after ending that.

**Tests.** `gate/straggler_test.go` and `TestAJobWhoseAnswerWaitsHasNoCoreAndNoCost`. The gap has none, since a test cannot stop a goroutine inside it.

**Cost.** Those holds, once in each process, the proxy's too. They may make a few of its first plans late.

**Left.** As at a client: a call that comes after the hold, or first comes after the eighth answer. Until it begins, the handler has done just what a sound one does.

**Also.** `Stragglers.Note` looked its entry up a second time, through `Vet`. That was harmless, since entries are never removed.
