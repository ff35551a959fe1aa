# The tests of `ebb explain` needed spare cores

**Found by:** Seven test programs and five spinning processes on five cores, with pauses of up to 0.3 s.

**How it showed:** `TestAModelThatAnswers404ReadsAsThat` and `TestAGateThatNoDispatcherReachesIsExplained` gave up waiting for their cause to explain most requests.

**Cause:** The tests were wrong. Their client was short of CPU, and `explain` rightly put that first, with about 92% of requests. The second test failed only once and printed no explanation, so its cause is inferred.

**Fix:** Their client ignores its stalls, and a failure prints the last explanation. The assertions are the same. Side by side on busy cores, the old first test failed 7 runs of 8 and the new one none.
