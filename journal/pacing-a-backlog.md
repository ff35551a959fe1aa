# A backlog of records broke the latency promise

## The problem

After ten minutes with the ledger down, p99 was 1.5 to 1.7 times the control's for 15 s. The first response was a line in the docs, telling applications to pace their own backlog. That is no fix.

`Record` sent each outcome at once. The ledger acknowledges in batches, so every waiting caller in a front end woke in the same instant, ahead of baseline, and sent its next.

## Options

`ebb lab run lab/soak/ledger-returns.yaml --pairs 1`, which has an outage of one minute. Each design was run three times, alternately with the unpaced one, on a 32-core AMD EPYC VM with other tenants on its host.

| Design | p99 over the control's, in the 10 s after the return |
|---|---|
| Unpaced | 1.67, 1.32, 1.28, and later 2.07, 1.34, 1.34 |
| A batch every 20 ms, from the first resend | 0.96, 0.98, 1.03 |
| **The same, from a second without an answer, and faster when many wait** | 1.00, 0.98, 1.00 |

The last design's three pairs were judged broken, inconclusive and holding. The broken window was 1.15, from 38 to 43 s, which is in the middle of the outage. Its cause was not found.
On that machine the unpaced build's first run of each series was 1.14 and 1.50 before the ledger returned at all.

Two designs were not built. A fixed limit on records in flight lowers a healthy client's peak, and still wakes them together. A pace tied to the client's own tokens starves a process that records for others.

## What the first design got wrong

[A reader](independent-check.md) found that it could fail calls while the ledger was healthy. A call made before the first connection counted as a resend, so a busy recorder began at 400 a second.
And a queue served oldest first, under deadlines shorter than itself, sends every record just too late. Now the pace is at least the queue's length each second, and a call that cannot wait does not queue.
