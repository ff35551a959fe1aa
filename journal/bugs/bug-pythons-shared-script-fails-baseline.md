# In Python, a script that the plans' replica had lost failed shared work

**Found by:** A tester, which is a model, showed it in Go. A fixer, also a model, reproduced it in Python with two real servers and a scripted agent.

**How it showed:** A shielded `evalsha` got `NOSCRIPT` from the plans' server, as after its restart, though baseline's server had the script.

**Cause:** `NOSCRIPT` is no failure, so it was not [sent again](bug-dead-replica-fails-pythons-shared-read.md).

**Fix:** Shared work's call goes to baseline's client, and the plan is not served. A script from `register_script` still gets the error, since it then loads itself on the plans' server.

**Cost:** A shared call with its own fallback to `EVAL` no longer loads its script on a replica, so that plan is lost until something else does.

**Left, from the code:** If baseline joins between a registered script's load and its second try, and baseline's server has never had the script, it gets `NOSCRIPT`.

**Test:** `test_shared_work_runs_a_script_that_only_baselines_server_has`.
