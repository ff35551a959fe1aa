# A backlog of records broke the latency promise

## The problem

After ten minutes with the ledger down, p99 was 1.5 to 1.7 times the control's for 15 s. The first response was a line in the docs, telling applications to pace their own backlog. That is no fix.

`Record` sent each outcome at once. The ledger acknowledges in batches, so every waiting caller in a front end woke in the same instant, ahead of baseline, and sent its next.

## Options

`ebb lab run lab/soak/ledger-returns.yaml --pairs 1`, which has an outage of one minute. Each design was run three times, alternately with the unpaced one, on a 32-core AMD EPYC VM with other tenants on its host.

| Design | p99 over the control's, in the 10 s after the return | Latency verdict of each pair |
|---|---|---|
| Unpaced | 1.67, 1.32, 1.28; 2.07, 1.34, 1.34; 1.55, 1.42, 1.24 | Of the last six, four broken and two void for lag |
| Send a batch every 20 ms, from the first resend | 0.96, 0.98, 1.03 | Not kept |
| The same, from a second without an answer, and faster when many wait | 1.00, 0.98, 1.00 | Broken (1.15, in the middle of the outage), inconclusive, holds |
| **Send at once, and wake the callers in turns** | 1.02, 1.04, 1.02 | Inconclusive (1.125), holds, holds |

The unpaced build's first run of each series was already 1.11 to 1.50 before the ledger returned, while the VM waited for its host.

Two designs were not built. A fixed limit on records in flight lowers a healthy client's peak, and still wakes them together. A pace tied to the client's own tokens starves a process that records for others.

## Why pacing the sends was wrong

It measured a little better in the lab, whose clients have at most 64 calls waiting. [Two readers](independent-check.md) found what that hid.

- It could fail calls while the ledger worked. With answers after 1.2 s and deadlines of 2 s, 10,974 of 18,000 calls timed out, each sent just too late.
- It did not stop the burst. Relays queue records through an outage, and 15,739 calls were acknowledged within 60 ms.

The harm is in the waking, so that is what is now paced. A caller whose context ends takes the answer that is waiting for it, so the pace cannot turn an acknowledgement into a timeout. The same probes then had none.
Resends after a reconnection at first waited for their caller's turn too, and 845 calls timed out in one probe. The outbox now resends them itself, and that probe has none.
Callers that give up within a second and retry are still never paced. Records were [batched later](batching-records.md). The paced sender is in the history, at commit 7250504.

After ten minutes, the unpaced build's 1.5 to 1.7 became 1.12 in the worst window, on one pair at c356533, which is inconclusive.

## Two ways to miss the 30 s

Records must be acknowledged within 30 s of the ledger being healthy, and a reader found two ways past that.

- **A long outage.** At four times the usual rate, ten minutes of backlog takes over two minutes. The pace now also aims to clear the likely backlog in 25 s, but asks no more than 5,000 callers a second for that, since baseline comes first.
- **A relay that is cut off from the ledger** still renews leases, so its clients stayed and every record failed. A client now leaves a relay that fails all its records.
  In `bench/scenarios/relay-cut-from-ledger.yaml` (6 hosts, one pair), 3,023 of 18,499 records had waited over 30 s, the longest 44.2 s. Afterwards none did, and the longest waited 15.9 s.

The same reader saw that a full outbox of the longest tokens is 9.7 MB, and a connection holds 8.4. Sent at once, it could close each new connection. The outbox now sends at most a quarter of a connection's worth, and the callers resend the rest within 1.5 s.

Both fixes were wrong at first, and [the next check](independent-check.md) said so. The rest had been left to their 5 s timers, which could fail a call while the ledger was healthy.
And an outage was measured first by the longest call, which misses callers that retry, and then from the last prompt answer, which counts idle time. That second try had also loosened its test.
The test is back as it was. An outage is now a run of slow calls, each begun within 5 s of the last. A ledger that is slow every few seconds therefore counts as one long outage, and gets the faster pace.

## The rates in 0.4

Once the ledger has left `Record` unanswered for a second, in one call or over several tries, the SDK lets calls return in turns until it has caught up, so that a backlog does not crowd out baseline.
Each second it releases 400, four times the client's usual number, or as many as wait, whichever is most, and that doubles every 30 s.
To clear a backlog within 30 s it releases up to 15,000 a second for each core, which takes a tenth of the CPU before any doubling. A call whose context ends first returns its answer at once.

That bound was at first 5,000, from when a record cost 20 µs, and nobody moved it when [batches](batching-records.md) made records cheap.
With `GOMAXPROCS=1 go run -C bench ./records -clients 1 -workers 128` a record now costs 6.2 µs, or 5.3 with 1,000 workers and 7.9 under a profiler. That includes signing its token.
Turns of 20 ms would then wake 300 callers at once, and 128 workers could never pass 6,400 a second. So fast turns come sooner and are no larger.
Half a million records on one core now take under 30 s in the test of the pace. Baseline's p99 at this pace was not measured on real processes.

## Python and Java

The agent answers a batch through `Record`, so a ledger's outage was already paced for its clients. A backlog that the agent never saw waiting was not: after its own restart, from a saved file, or sent straight to a server.
The clients now leave 0.1 s between a backlog's batches of 1,000, or less once 250 new outcomes have come, which is Go's four times the usual rate. A caller that waits in `close` or `flush` lifts the pace, or an exit would leave more behind.

It is a few lines in each client. Slowing the answers in the shared HTTP handler would have been written once, but would also slow bulk uploads and exits. A fixed gap would drop outcomes above 10,000 a second. Baseline's p99 during such a backlog was not measured.
