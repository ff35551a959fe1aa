# A Go plan's detached scans use up baseline's Redis connections

**Open.** [Keeping a shared scan on one server](bug-shared-scan-changes-server.md) caused it. That fix stays, since the old bug gave baseline part of a set with no error.

**Found by:** A tester, which is a model.

**How it showed:** Baseline's client had `MaxActiveConns: 10` for 8 callers, and the plans' client was on a replica. Each plan ran four detached `SSCAN` fills at once. With no fault, 4 and 8 of about 4,800 requests failed with `connection pool exhausted`. None did with `SMEMBERS`, or before that fix.

**Cause:** Where the two clients may use different servers, a detached scan is made on baseline's pool, and a plan's turns do not bound how many connections that takes. By reading, with no `MaxActiveConns` baseline waits behind those scans.

**Not tried, for lack of time:** A third pool, to baseline's server, for such scans.

**Test:** `TestADetachedScanLeavesBaselineItsConnections` in `ebbredis` is expected to fail.

**Since then:** [the handle decides](../the-handle-decides.md), which removed the cause.
