# One slow client stopped extra work at busy clients, and lengthened thin ones' holds

**Who found it.** A tester, which is a model. A second model, reading the code, found that a client had one tail for all its endpoints.

**How it showed.** A client with 3% of the traffic gave a `Start` 1 s in the past, and the endpoint's cutoff went from 29 to 961 ms.
A healthy client at 300 requests/s went from 85% enhanced to none. One at 6 requests/s held replies for 402 ms, against a p99 of 32 ms.

**Cause.** The leader pools all clients' times, and a client's own check could not make up for that. It counted baselines against five shares of the cutoff, and gave up under the last.
Its counts faded with time, so a thin client never had enough. And all endpoints shared them, so a slow one hid that another's cutoff was too long.

**Fix.** A client keeps a distribution of its own baseline times for each endpoint (`choose/tailtimes.go`). It holds times, not shares, so it is right at once when the cutoff jumps, and it remembers at least 300 requests.
If its p99 is clearly under the cutoff, the client's cutoff goes under that p99. With few requests it goes by the slowest, times 1 + 10/n.
Its other trims then apply to what is left, and its pace is measured against its own median. The leader still reports the pooled cutoff.

**Tests.** `TestAnotherClientsSlownessNeitherStopsAClientNorLengthensItsHolds` and `TestASlowEndpointDoesNotHideThatAnothersCutoffIsTooLong` fail without the fix.
In the tester's script the busy client has 85% enhanced, and the thin one's p90 is 25 ms.

**What failed.** Taking the cutoff from the *upper bound* on the client's p99 gave a thin client 77 ms for a p99 of 58. The bound decides only whether to trim.
The estimate is noisy the other way too: 200 requests gave a cutoff of 0.63 of p99, under my first guess for the new test's floor, which is half of p99.

**What is left.** Until the renewal after its first baseline for an endpoint, a client has only the pooled cutoff.
A shard whose p99 is under 0.4 of the cutoff, as beside one that is ten times slower, still gets no extra work, [unless the slowness is another client's](bug-slow-client-stops-other-shards.md). Eight more marks, down to 0.05, gave it work again.
But in the policy tests' world they let it hold replies for up to 76 ms against a p99 of 60, long after the start, so they were taken out. Shards need times, and an estimate of p99, as clients have.

**Cost.** Harvest, from `ebb lab sim steady thin-traffic moving-tail --out DIR`, and about 2 KB for each endpoint of a client.

| | `steady` | `thin-traffic` | `moving-tail` |
|---|---|---|---|
| Before | 0.657 | 0.771 | 0.551 |
| After | 0.652 | 0.771 | 0.548 |
