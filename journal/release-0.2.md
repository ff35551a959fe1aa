# What 0.2 fixed, and what it changed in the lab

## Fixed

**Latency and replies**

- A caller some milliseconds away no longer times out because of extra work. A reply is held for at most half of the time that its context allows, and leaves at least 10 ms before the deadline.
- The cutoff keeps the latency promise when load falls over some seconds, and in thin or bursty traffic. It follows a lasting rise of baseline's time within about 6 s, where it took a minute. A new endpoint's cutoff reaches its full length in 20 s.
- A client shortens its wait while its plans hold replies in vain or its dispatcher is silent, and for 1.5 s after a missed renewal.
- Handlers and stubs act as under grpc-go, on a gate, through `Stage`, `Forward` and the proxy, and on a lane: headers, trailers, status details, deadlines, compression, codecs and call options.
- `ebbhttp` acts as net/http does for `RemoteAddr`, `Flush`, trailers, gzip, HEAD and guessed content types. A body that is too large or cut short fails the plan, even if the plan ignores the error.
- `ebbhttp.Middleware` keeps the trailers of a baseline request that has an `Ebb-*` header, and deletes its uploads.
- On one-core hosts and replicas, extra work no longer delays the kernel's threads, and with them the machine's packets.
- A gate of another shard at a dead gate's address gets none of its work.
- Baseline over package `lane` waits its turn in a burst of large calls or replies, or past 4,096 calls at once, where it failed.
- A frame's header alone no longer reserves up to 4 MiB of memory.

**Leases and coverage**

- A client whose network heals after the controllers were lost starts no extra work on what is left of a relay's lease.
- A client or gate whose relays hang one after another leaves each within a second, and keeps its lease.
- A plan that is live for a small share of users reaches all of them. At 1%, most of their requests ended as `ramping`. In thin traffic, `ramping` passes in seconds.
- Replicas that return are in full use about a second sooner.
- A machine that stalls now and then by itself is no longer taken for one that extra work harms.
- One request with a huge hint or size no longer raises prices for the others or spoils measured value.
- Stolen time cuts the fleet's extra work only when it is over 2% and follows Ebb's own load, or over 4%. A gate whose own machine loses over 2% also holds back by itself. [One limiter](../docs/policy.md#the-limiter) answers that, and harm at gates and front ends.

**The proxy**

- With `--baseline` it copies bytes, so full duplex, stream limits, GOAWAY, cancellation and forwarding headers work as they do directly, and idle streams hold no slot.
- Bursts larger than `--keep-free` no longer raise p99. It withdraws from extra work while more than one baseline call in 200 has waited for it.
- After SIGTERM it serves baseline until that stops coming. Warm-up calls keep to the slots and the local switch.

**Stored data and measured value**

- `ebb members replace` and `remove` refuse a change that would leave writes on too few disks, and return only when the old disk is no longer needed.
- A flipped bit in a node's log is mended. A single node whose last write is damaged beyond that refuses to start and says what to do, where it dropped the write.
- A node with a damaged database copies a sound one from another node, so a damaged leader no longer blocks a follower's repair.
- `ebb ledger restore` no longer gives its target the backup's prune time, and backups restore alike in any order.
- `ebb ledger prune` frees room on small disks, and on one that other programs have filled. The Raft log is sized to the disk, and a ledger node holds up to 64 MiB in a file `BALLAST`.
- Where missing outcomes can bias an estimate, `ebb value` withholds it, the controller does not steer by it, and both name the cause.
- A harmful plan is withdrawn however many segments and old versions there are. Segments past the first 128 are measured together. `ebb value` lists up to 100,000 rows.

**Commands**

- `ebb stop --wait` confirms only once the last handler of extra work has returned at every gate. If it times out, it says what it was waiting for.
- A second `ebb config rollback` goes a step further back, where it brought back what the first had removed.
- A shadow plan's `TARGET` is what it would win if it went live, within capacity and the cutoff. A dark plan runs beside a live one, on the requests held out from it.
- The configuration accepts `20 ms`, `20MS`, `LIVE`, `True` and the like, and names a tab in the indentation. `ebb help` and `ebb --version` work.

## The lab

- New built-in scenarios: `deep-rich`, `dispatcher-faults`, `moving-tail` and `thin-traffic`. Every schedule of `--random-faults` has faults of dispatchers.
- `--round-trip` puts that distance between all nodes. Reports give the round trip that resulted, and `cost`: front ends' CPU and messages, and the control plane's cores.
- `--interleave` judges latency on noisy machines, and `ebb lab check --null --interleaved --simulated` can put a run's latency down to the machine. `--add` works on many machines.
- `ebb lab sim` takes several scenarios, or `all`, and prints one table. `--form-cells` runs a fleet that names no cells. `--no-spells` is now `--no-quiet-periods`, and the old name still works.
- A simulation charges front ends for their messages, unless `--client-message-cost 0`. It reports purity and durability as `not_exercised`.
- Requests inside a killed front end are counted apart, and fail a run only if one had outlived its baseline and its cutoff. A timeout in a real control makes "no failures" inconclusive.
- `wasted_share` counts the losing copy of a call that ran twice, and a first choice that was given up. `work.csv.gz` has two more columns, `part` and `aborted`.
- The comparison in `bench/` has stronger peers, each with one setting for all scenarios, so the earlier ratio to the peers is withdrawn. `search` takes `--scenarios` in place of one scenario, and no `--resume` or `--control-from`.
