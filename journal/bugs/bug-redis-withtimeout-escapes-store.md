# A plan's reads on `WithTimeout` were unseen

**Found by:** A tester, which is a model.

**How it showed:** 505 plans read on baseline's connections, and 101 replies lacked a failed read.

**Cause:** go-redis 9.17.3 drops all hooks in `WithTimeout`. The manual named that method, but no test used it.

**Fix:** Ebb requires go-redis 9.24.1, which keeps them. Such a read fails the plan, as the manual says.

**Cost:** Users' go-redis is raised to that version. A client that was derived before `Store` has no hook, like any other client that Ebb was not given.

**Tests:** `TestAPlanCannotUseAClientWithAnotherTimeout`.
