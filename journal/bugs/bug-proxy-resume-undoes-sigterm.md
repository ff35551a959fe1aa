# `POST /resume` undid a SIGTERM

**Found by** a tester, which is a model, from another's lead.

**How it showed.** A proxy that was draining became ready again and took extra work, with no probes, and then exited.

**Cause.** SIGTERM gave the same notice as `POST /reclaim`, which can be withdrawn.

**Fix.** The last notice cannot be. A notice that came while extra work rested did not reach the gate either, which kept the rest's longer one. It does.

**Tests.** `TestResumeDoesNotUndoTheLastNotice` and `TestANoticeCutsARestShort` in `internal/host/proxy`.

**Cost.** None. Nothing else was tried.
