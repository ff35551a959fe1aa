# With many services, a relay never got a lease again

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** With 128 services and 128 segments, a grant had 4.5 MB, and every request ended `no_lease`.

**Cause:** Each service's terms were bounded, but the stream had gRPC's default limit of 4 MiB for all together.

**Fix:** Relays and commands take `fanout.MaxMessage`, which is derived from the limits on services and on one service's terms.

**Test:** `TestARelayTakesTheTermsOfEveryServiceInOneGrant` in internal/ops/server.

**Not chosen:** Sending the terms over several grants. A lease would then be renewed under terms that lack a cut or a stop.

**Elsewhere:** [Reports had the same flaw](bug-large-reports-end-leases.md), on their way up.
