# Records leave with the lease's renewal

## The problem

Each call of `Record` made its own write, was answered by a frame of its own, and ran its own timer and retry loop. A client sees a few outcomes a second,
so each record woke an idle process once more for its answer, at about 200 µs of CPU.

## Options

`go run -C bench ./records -ebb PATH -for 45s`, with `GOMAXPROCS=1`, against a real pilot. Three runs of each, with the designs side by side, on a 32-core AMD EPYC VM that was busy with other work.
Figures are for one record, less what the same callers use without `Record`. So the counts are steady and the CPU is not. Reads are system calls, empty ones included.

| Load | Design | CPU, µs | Writes | Reads | Allocations | Median wait |
|---|---|---|---|---|---|---|
| 28 clients at 6 a second | A write and a timer each | 233, 170, 231 | 1.00 | 1.9 | 13.8 | 12 ms |
| | One timer for all resends (`maxHold` 0) | 234, 161, 221 | 1.00 | 1.9 | 12.9 | 12 ms |
| | **That, and held for the renewal** | 151, 106, 154 | 0.11 to 0.18 | 0.8 | 8.5 | 225 ms |
| 28 clients at 18 a second (`-rate 18`) | A write and a timer each | 160, 120, 146 | 1.00 | 1.7 | 13.6 | 12 ms |
| | One timer | 145, 116, 148 | 1.00 | 1.7 | 12.7 | 12 ms |
| | **Held** | 36, 10, 34 | 0.01 | 0.24 | 6.3 | 260 ms |
| One client at 5,000 (`-clients 1 -rate 5000`) | A write and a timer each | 21, 17, 22 | 1.00 | 0.03 | 11.1 | 12 ms |
| | One timer | 19, 16, 22 | 1.00 | 0.03 | 10.1 | 12 ms |
| | **Held** | 9, 8, 12 | 0.06 | 0.03 | 5.6 | 14 ms |

The shared timer gains next to nothing while the ledger is well. It is kept for outages: no caller wakes for a retry, and retries share writes too.
The goroutine is the caller's own, and stays, since `Record` blocks until the record is safe.

## Holding must not throttle

A worker that records one outcome after another would make two a second if each waited for a renewal. Such workers all call just after an answer, and independent callers at any time.
So holding starts when calls overlap, and rests for 20 s once batches keep leaving with no recent caller. Sixteen records always leave at once.

| Workers on one client (`-workers`), one run each | Records a second, before | After |
|---|---|---|
| 1 | 51 | 52 |
| 8 | 499 | 473 |
| 8, pausing 30 ms (`-think 30ms`) | 157 | 149 |
| 1,000 | 41,977 | 52,047 |

At 6 a second, chance gaps sometimes start a rest, and those records cost a write again. A client that has both a few such workers and a steady stream of independent callers keeps holding, and slows the workers.

[Pacing the sends](pacing-a-backlog.md) once failed calls that had little time. A hold takes at most a tenth of a call's time.
