# Importing each role's folder gave every user a new hash

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** 100 of 100 users had another `user_hash`.

**Cause:** The users' key was taken over only if the same command had brought the estimates.

**Fix:** It is also taken over if the target has never run a plan, and either the folder has no ledger or the target has no configuration yet. The latter covers an import that is repeated.

**Test:** `TestUsersKeepTheirHashesIfEachRoleHadItsOwnFolder` in internal/ops/succession.
