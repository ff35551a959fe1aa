# An answer just over 4 MiB was served to callers that refuse it

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** Through `ebb front`, a plan's answer of 4 MiB and 1,000 bytes failed the call, although baseline had answered.

**Cause:** A call's default limit on its answer included the 32 KiB meant for metadata.

**Fix:** The default is 4 MiB, as in grpc-go. Such an answer fails the plan.

**Test:** `TestExtraWorkThroughADispatcher`, "calls and replies of 4 MB pass several at once".
