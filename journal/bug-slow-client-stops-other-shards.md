# One slow client stopped extra work on every other shard

**Who found it.** A tester, which is a model, checking [an earlier fix](bug-one-late-client-stops-fleet.md).

**How it showed.** A front on shard `b`, with 3% of the traffic, took 200 to 300 ms. After 45 s shard `a`, at 10 to 40 ms, went from 84% enhanced to none, all `no_cutoff`.

**Cause.** A shard whose p99 is under 0.4 of the pooled cutoff has all of it trimmed, since the leader does not know how far under. That overrode the client's own trim, which had already brought the cutoff under its p99.

**Fix.** A client whose own p99 is also under 0.4 of the cutoff goes by that.

**Test.** `TestASlowClientOnAnotherShardDoesNotStopThisOne`. In the tester's script the healthy front has 85% enhanced.

**What is left.** A client that itself calls a shard ten times slower than the rest still gives the rest no extra work. That costs harvest only (`TestAShardTenTimesQuickerThanTheCutoffKeepsOneOfItsOwn`, expected to fail).
Lower marks were rejected, and not built: a trim is a share of a cutoff that the slow shard sets, so whenever that slowed further, the quick ones would be held far past their own p99.
Shards would need times of their own for each endpoint, in reports and in terms.
