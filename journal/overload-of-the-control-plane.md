# The control plane on a starved machine

## The problem

Every timeout that finds a failure quickly also fires when the CPU is merely short, and each reaction costs more CPU. `ebb lab swarm` on a busy 32-core VM showed three such loops.
None broke a promise, since leases just end, but none ended by itself either.

| Loop | Seen as | Change | After |
|---|---|---|---|
| A late heartbeat withdraws a gate, all clients are told, and more heartbeats are late | 10,000 clients at a load average of 60: each dropped 95 live gates in 6 s, and news took 10 s | Repeated false alarms lengthen a gate's allowed silence. Pushes have a budget, and losses come first | None dropped, but on an idle machine; not repeated at that load |
| A slow answer makes a client redial, which costs several renewals | 100,000 clients took 10 to 12 s to start on an idle machine, and had not in 60 s on a busy one | One renewal at a time. Patience follows the round trip, and is 1 s for a first answer | 4.0 s idle and 5.1 s busy |
| A mass reclaim saturates the machine for longer than a client's patience | 100,000 clients on 52 relays: news p99 of 38 s | A relay with over 1,000 clients gets 1 s of patience. Pushes are paced | 0.5 s, on 13 relays |

One run of 100,000 clients beside other work still lost all its leases for some seconds. The cause was not found. Relays no longer hurry a request while one is under way, which was one candidate; elections on a starved machine are another.

## How often to renew

To leave a hung relay within a second, a client must ask about twice a second. We guessed 15 µs a message. On this VM it is mostly the cost of waking up, and three to four times that.

| Relays' cores per 10,000 peers, with 3,000 gates | Twice a second | Once a second |
|---|---|---|
| 10,000 clients, 1,900 peers a relay | 2.4 | 2.3 |
| 30,000 clients, 1,900 peers a relay | 1.9 | |
| 30,000 clients, 8,000 peers a relay | 1.2 | |
| 100,000 clients, 2,000 peers a relay | | 0.92 and 1.2 |
| 100,000 clients, 8,000 peers a relay | | 0.92 |
| Until every client has left a frozen relay | 0.77 s | 1.4 s, and 2.1 s with 1 s of patience |

Small relays keep twice a second, and those with over 1,000 clients ask for once. Alone, that gave up the one-second repair at scale, to stay under a core per 10,000 peers. The slower repair cost news for those two seconds, and no lease:
the least that any client had left was 2.0 s, and the share of requests attempting extra work did not move.

## Batches of records

A batch first waited 4 ms. At 1,500 records a second that is a few records a batch, and the ledger's leader used half a core on them. It now waits 15 ms.

## Leaving a large relay within a second

The 2.1 s above missed the target, so a large relay now writes a heartbeat to each client that it has sent nothing for 500 ms. One goroutine sends them in bursts, and nothing comes back.

| At 100,000 clients | Relays' cores per 10,000 peers |
|---|---|
| No heartbeat | 0.92 |
| **Heartbeat at 500 ms, renewals every 0.9 to 1 s** | 1.04 and 1.04 |
| The same, with renewals timed to arrive in the heartbeats' bursts, to save wake-ups | 1.09 |
| Heartbeat at 550 ms, renewals every 1 to 1.1 s | 0.96, 0.98 and 1.00 |

The 550 ms heartbeat was chosen at first, to bring relays under one core, and two bounds of `TestLargeRelayIsLeftWhenItHangsOrGoesDeaf` were raised to let it pass. That traded repair time for CPU by loosening a test. The heartbeat and both bounds are back as they were, and relays miss their CPU target by 4%.

At 10,000 clients the 550 ms build left a frozen relay in 0.89 s. At 100,000, just after a mass reclaim had made them all more patient, it took 2.4 s.

The shorter patience has a price. With the 500 ms heartbeat, a mass reclaim at 100,000 clients sent 6,865 and 3,726 of them to another relay for nothing. A peer now looks for unread bytes in its own socket before it blames the relay:
2,498 moved then, and 2 with the 550 ms heartbeat. Each is one run, and the machine's stalls vary more than that explains.
