# Tests that need some CPU

Twelve test programs ran beside eight spinning processes, with `GOMAXPROCS=32` and pauses of up to 0.4 s. Each got about a thirtieth of a core. The run was ended after 5 minutes, with most unfinished.

These failed, in that run only, and are unchanged:

| Test | How |
|---|---|
| `TestAConnectionEndsWithItsPeersCertificateUnlessItCarriesBaseline` | Its certificate of 3 s expired during the set-up |
| `TestNeitherEndCanTell` | Calls timed out, with no proxy too |
| `TestExtraWorkOnOneCoreLetsAWaitingThreadRun`, `TestAPollDoesNotWaitForASliceOfEachOfHundredsOfGoroutines` | A job that yields its core did not end in a minute |
| `TestFailuresUnderLoad` | A gate looked dead while relays were restarted. It may have been silent for want of CPU, which was not confirmed. |
