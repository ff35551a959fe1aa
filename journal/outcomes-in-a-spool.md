# Python and Java spool each outcome as it is recorded

## The problem

An outcome must outlive `os._exit` on the next line, so `record` cannot return before the kernel has it. And `record` must not hold a request on a disk that hangs, so it cannot write by itself.

## Options

| Option | Outcome |
|---|---|
| Save at the exit, or hand over to the agent | What 0.4 did. uvicorn, `os._exit` and a default SIGTERM run no hook, and the agent has only its memory. |
| Write on the caller's thread | Not built. A hung disk holds that request, or a whole event loop, for ever. |
| Store into a mapped file | Not built. A page fault on a hung disk would hold Python's whole interpreter, and a full disk can raise SIGBUS. |
| A writer thread that nobody waits for | Not built. It loses the last outcomes before `os._exit`. |
| **A writer thread, and a bounded wait for it** | Chosen. |

A wait lasts 50 ms at most, and after one that ran out nobody waits until that write is done. Waits beyond 1 ms share 100 ms of credit, which returns at 0.1% of the time. With none left nobody waits.

The first version always waited its 1 ms. Beside a Python thread that computes, that gave up the interpreter for 5.4 ms in every `record`. With a credit of 1% of the time, a tenth of the records of a busy gunicorn worker still waited 3.5 ms.

It also gave an exit just one try of 0.1 s. A tester, which is a model, showed that a job then left 25,000 of 30,000 outcomes in a spool that may end with it. So an exit sends a backlog for as long as that is taken, and posts the rest without awaiting an answer. Those stay in the file too.

A process has one locked file. It is written anew when most of it has been answered, and deleted when all has. Taking other processes' files into one's own was rejected: each recycled worker would copy the whole backlog.

## Where it lies

Up to 0.5 the default was in the temporary folder, which a reboot, or systemd's `PrivateTmp` at a restart, empties.

| Option | Outcome |
|---|---|
| Require `EBB_SPOOL` | Not built. Every program for 0.5 would stop recording. |
| `/var/tmp` alone | Not built. `PrivateTmp` empties that too. |
| The user's state folder alone | Not built. Users such as `nobody` have no home, and would have no spool at all. |
| **The state folder, else `/var/tmp`, else the temporary folder** | Chosen. All three are read, so nothing is stranded when the choice changes. |

The temporary folder is read even with `EBB_SPOOL` set, since an upgrade is when people set it. No default outlasts a container, so the agent's example has a volume.

## Cost

`bench/agent/record.py`, twice each, on four cores that ran other tests too. Times are in µs for one `record`.

| | 0.4, median | 0.4, p99 | Now, median | Now, p99 |
|---|---|---|---|---|
| Java | 8 to 12 | 75 to 91 | 117 to 121 | 306 to 316 |
| Python | 8 to 15 | 44 to 47 | 101 to 132 | 197 to 257 |
| Python, beside a thread that computes | 33 to 51 | 97 to 113 | 52 to 60 | 10,548 to 10,637 |

The last p99 is the credit being spent, in a run of 500 calls. An earlier run on busier cores had a p99 of 2,498 in Java and 1,391 in Python. The ledger gets the same batches as before, and after a sudden end some duplicates.

All of the clients' fixes together changed what a request with no plan pays, at the median, from 106 to 110 µs with threads, 88 to 103 with asyncio, and 22 to 33 in Java. That is one run each of `bench/agent/speed.py`, with the same agent, on a shared machine.

## What can still be lost

- Outcomes that are neither written nor sent when a process ends suddenly, while `record` has stopped waiting.
- What the machine had not written when it crashed. Files are not synced.
- A spool that ends with its container.
- Outcomes past 100,000 for a process, which are counted and logged.
