# Real faults without root

## The problem

The lab must cut, delay and freeze real processes as an ordinary user, in both halves of a pair, without slowing the links that it leaves alone. `tc` and `iptables` need root.
These choices were reasoned, and the alternatives were not built.

## Network

| Option | Why or why not |
|---|---|
| A proxy process on each link | Two more hops for baseline on a rig with no core to spare. It cannot tell apart the clients that share a process. |
| Network namespaces | Many containers refuse them, and they do not span machines. |
| **A wrapper on the dialing side** | Knows both ends, handles both directions, and is absent from links that no event of the scenario can cover. |

The wrapper sits above TCP, so it imitates what TCP would show: loss is a 200 ms wait that holds up later data, and a cut that dropped bytes ends in a reset.
A close is held like data, or a cut-off client could still tell its relay that it had gone.
It cannot make a dial hang: the kernel connects, and then nothing passes.

## Conditions and not commands

Events overlap, and processes are replaced in the middle of them. So the lab sends no "start" and "stop". It sends a node the whole of what is being done to it whenever that changes,
and counts what keeps it frozen or dead. A replica that returns during a partition is cut off from its first dial, and a stall that ends during a crash wakes nothing.

A silent death is SIGSTOP, since a killed process's kernel resets its connections. In one run of each (timed, on a busy machine), clients left the replicas 2.4 ms after a notice, and 79 to 81 ms after a silent death.

## Leaving nothing behind

A stopped process cannot notice that its input has closed. So the kernel kills each node when the thread that started it ends, and all are started from one locked thread.
That thread also takes on each node's cores before the fork, so the Go runtime in the child sees the right number from its start.

## Many machines

A coordinator would be one more thing for a real partition to break. Machines share only a start time, and each phase has a fixed length.
That wastes about 15 s a run at small sizes, and rules out triggers and added pairs.
