# Spreading the news of lost gates

## The problem

A gate is connected to one relay, and its clients to all of them. News must cross in milliseconds, also during an election, and the death of a relay must not look like the death of its gates.

## Options

These were weighed by arithmetic for 600 replicas and 50 relays. Only the last was built.

| Option | Cost |
|---|---|
| Every replica sends heartbeats to every relay | 1.5 million messages a second |
| The leader owns the list | No news during an election, and a new leader starts blind |
| **Relays repeat their own gates' records each second, through every controller; records merge by version and lapse after 6 s** | Each controller repeats 3,000 records a second to each relay |

Nothing is cleaned up when a relay dies: its gates turn up at another with a higher session number, long before their records lapse. A gate that gives up on a relay says so before closing, or the close would read as its death.
In `ebb lab swarm`, killing or freezing a relay under 10,000 clients took no gate out of any client's use in five tries out of six.
In the sixth, on a busy machine, clients dropped about one of their 104 gates each, probably for late heartbeats; attempts did not dip.

Relays reach controllers on gRPC streams, and not in the frames that peers use. There are only tens of them, and a controller then needs one port.

## Subsets

A client takes 20 neighbours on a ring, starting at a rank and not at a hash, so every gate has the same share of clients: all of 600 were within 20% of the mean, with 10,000 clients.
A lost gate keeps its place for 6 s. Refilling at once would have sent every client to dial the next replicas to die.

## What failed

- A view carries only what changed. The fault test replayed one, and a client kept an old list for good. TCP does not replay, but the promise says that replay is harmless, so grants are now numbered.
- The target was 99% of clients within 100 ms. With 10,000 clients, killed replicas meet it (88, 100 and 90 ms in three runs) and frozen ones do not (139, 142 and 169 ms).
  Those runs were of three versions: cheaper pushes, a silence of 60 ms in place of 70, and paced pushes moved nothing beyond the noise. We did not find where the rest of the time goes.
