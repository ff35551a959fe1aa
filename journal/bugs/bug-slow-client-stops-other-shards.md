# One slow client stopped extra work on every other shard

**Who found it.** A tester, which is a model, checking [an earlier fix](bug-one-late-client-stops-fleet.md).

**How it showed.** A front on shard `b`, with 3% of the traffic, took 200 to 300 ms. After 45 s shard `a`, at 10 to 40 ms, went from 84% enhanced to none, all `no_cutoff`.

**Cause.** A shard whose p99 is under 0.4 of the pooled cutoff has all of it trimmed, since the leader does not know how far under. That overrode the client's own trim, which had already brought the cutoff under its p99.

**Fix.** A client whose own p99 is also under 0.4 of the cutoff goes by that.

**Test.** `TestASlowClientOnAnotherShardDoesNotStopThisOne`. In the tester's script the healthy front has 85% enhanced.

**Fixed later.** A client that itself called a shard ten times slower than the rest still gave the rest no extra work. It now keeps its own times for all shards that are wholly trimmed, for each endpoint, and after 150 requests takes 0.85 of a low estimate of their p99.
Those are times and not shares, so they stay true when the slow shard slows further (`TestAShardTenTimesQuickerThanTheCutoffKeepsOneOfItsOwn`). The quick shards count as one group, which costs 2 KB for each endpoint.
Lower marks were rejected for that reason, and times for each shard in reports and terms were not needed.
