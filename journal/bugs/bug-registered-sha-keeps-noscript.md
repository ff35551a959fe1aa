# A shared Python `EVALSHA_RO` keeps the replica's `NOSCRIPT` if its hash came from `register_script`

**Found by:** A tester, which is a model.

**How it showed:** A shared fill called `evalsha_ro` with `store.register_script(text).sha`, and the plans' replica restarted. In 15 s, 55 requests failed with `NoScriptError`, though the primary had the script. With a hash from hashlib, none did.

**Cause:** `_Trip.judged` leaves the error to the caller if any live `Script` has that hash, since a `Script` loads itself. It does not ask whether this call came through one.

**Tried:** No fix, for lack of time. Wrapping the `Script`'s call would tell.

**Test:** `test_shared_work_runs_a_registered_script_by_its_hash_though_the_plans_server_lacks_it` is expected to fail.

**Since then:** [the handle decides](../the-handle-decides.md), which removed the cause.
