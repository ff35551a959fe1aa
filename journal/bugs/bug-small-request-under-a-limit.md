# A pod that requested under one CPU did extra work if it had a limit

**Found by:** A model that compared the manual with 0.4's. The sentence that promised none had been narrowed to fit the code.

**How it showed:** Against cgroup files, a request of half a CPU under a limit of four left three cores for extra work. On a busy node that pod gets half a CPU, which baseline then shares. No real pod was tried.

**Cause:** The request was read only where there was no limit.

**Fix:** A request under one CPU counts whatever the limit, and the manual says so again. An older runtime's weight for 1.5 CPUs is a newer one's for a half, so a request that equals the limit is tried first.

**Test:** `TestAPodThatRequestsUnderOneCPUDoesNoExtraWorkWhateverItsLimit` in `gate`.

**Cost:** Such pods harvest nothing unless `Cores` is set. Nor do those whose request is misread, such as 1.5 CPUs under a higher limit with an older runtime on cgroup v2.
