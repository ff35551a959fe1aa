# The proxy learned nothing when a gRPC backend refused its own call

- **Found by:** a tester, which is a model, by reading. No failed call was shown.
- **Cause:** Idle streams count toward the limit of a server that has ever refused a call. Only HTTP's refusals of extra work were noted, so a gRPC server that once seemed roomy had to refuse baseline first.
- **Fix:** `RESOURCE_EXHAUSTED` is noted too, for extra work, warm-ups and probes. `UNAVAILABLE` is not, since a backend that is down gives it. Nothing else was tried.
- **Test:** `TestARefusedGRPCCallOfEbbsShowsThatIdleStreamsMayKeepTheirSlots` in `internal/host/proxy`.
