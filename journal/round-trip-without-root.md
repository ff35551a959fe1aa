# A round trip on every link, without root

## The problem

On loopback a message takes 0.1 ms, and the ticket design was tuned for that. Every link needed 1 ms each way, and a host had to meet a delayed message just as it would a real one: at its next look at the network.

## Options

| Option | Why or why not |
|---|---|
| `tc netem` | Needs root or a namespace, and a kernel that has it. Ours did not, so nothing here was compared with it. |
| A process that carries every link | Leaves both ends untouched, but needs a core that the standard rig has not got. Not built. |
| The `network` event's wrapper | The dialer holds both directions on Go timers. So what it has sent waits while it is busy and dies with it, and a timer fires without any look at the network. |
| **Stamp each write, and have its reader wait on a kernel timer** | The sender is done at once. A reader that looks late waits no longer, and one that looks early is woken through the poller. |

`go test ./lab/fault -run '^$' -bench RoundTrip`, both ends in one process on one core of a busy 32-core AMD EPYC VM, for 2 ms with no jitter:

| Design | p50 | p99 | CPU for each round trip |
|---|---|---|---|
| The event's wrapper | 2.24 ms | 2.43 ms | 127 µs |
| **Stamps** | 2.12 ms | 2.25 ms | 205 µs |

The guess was that stamps would be cheaper too. In an idle process they are dearer, since each message wakes its reader twice. They were chosen for where the delay falls.
[On the rig](before-dispatch.md), 2 ms with its jitter added 2.1 to 2.2 ms to a call, and 3 to 9 µs to each frame of a busy front end. A control's front ends, which sleep more, used a quarter more CPU.
Hosts paid 16 µs more a frame. A real network also interrupts its receiver, which loopback does not, but whether it costs as much was not measured.

## Counting messages

A frame does not say which reply it is for, and a count that knew the protocol would end with the protocol. So each client counts frames, and the checker fits them to what was served in each 2 s.
For tickets that gave 25 for a heavy reply and 115 for a deep one in the simulator, where they had been counted as 26 and 110.
