# A script that the plans' replica had lost failed baseline's requests

**Found by:** A tester, which is a model.

**How it showed:** A detached fill called `EvalShaRO`, and the plans' replica restarted with no scripts. 110 to 213 requests failed with `NOSCRIPT`, though the primary had it.

**Cause:** `NOSCRIPT` was always left to the caller, since `Script.Run` answers it by sending the script.

**Fix:** A detached call that gets it goes to baseline's client, unless `Script.Run` is on its stack. In the tester's script none of 5,776 requests then failed.

**Rejected, by reading:** Sending those of `Script.Run` again too, after which nothing would ever load the script. Learning from a first `NOSCRIPT` that no `EVAL` follows, which still fails a request.

**Test:** `TestADetachedScriptThatThePlansServerLacksRunsOnBaselines`.

**Cost:** Detached code with its own answer to `NOSCRIPT` no longer loads the script on the plans' server, so its plan fails until something does.

**What remains:** A call whose timeout ends before the cutoff may be the plan's own, and keeps the error. `TestADetachedScriptWithAShortTimeoutIsAnsweredThoughThePlansServerLacksIt` is expected to fail.
