# What 0.3 fixed, and what that cost

This describes 0.3. Some of its mechanisms have since been replaced.

## Fixed

**Replies**

- A partial or wrong result is not served as enhanced: when a chain's steps share an `Out`, a replica dies in mid-answer, or an error comes from `Forward`, an interceptor, one of Ebb's refusals, a code of 0 or an odd HTTP status.
- The front replaces only a whole success. It passes on refusals that follow a message, streams, and the backend's close, and does not hang after the backend restarts.
- Extra work does not hang baseline through `Yield`, a lock that a paused job holds, a chain's interceptors, or the proxy's hung calls and idle connections.
- A proxy or front that drains or is killed resets an unfinished answer, which looked whole.
- The proxy goes by baseline's own times, so it sees waits behind several worker processes, and on streams.
- A held answer keeps no backend worker from baseline or the backend's other clients, and no call runs after its caller has left a full listen queue.
- A request that is pipelined while an answer is held is neither dropped nor run twice. Bytes after an `Upgrade` or `CONNECT` pass at once, even ahead of its answer, where a WebSocket or a tunnel could hang. An enhanced 204 with a trailer does not fail an HTTP/1 request.
- A restarted proxy keeps the slots of hung calls that had begun to answer, are still queued, or were hung up on. It notes them in `/dev/shm`, and `ebb stop --wait` waits for those.
- The front takes HTTP/2 under TLS for either kind of backend, and its drain also moves a caller that was busy and then rests, or that reconnects to it before the load balancer has noticed. A drain costs httpx and Node fewer HTTP/2 calls, but [can still cost some](../README.md#known-issues).
- Lanes act as grpc-go does for ended contexts, a program's own codec, and a server that pauses. They close after 10 s of silence from the host.

**Latency**

- [A safe start](../docs/policy.md#a-safe-start) is the default: a new fleet, plan or version grows only while baseline stays as quick, in bursts too. Each version gets quiet periods when it first really runs, and when it doubles.
- Plans are [held back while baseline waits in a deep queue](../docs/policy.md#the-governor), at any rate of traffic over 5 requests/s.
- Bursts no longer pass the safe start by [bidding more than their lull](bugs/bug-unlike-burst-passes-toll.md), which needs the new SDK, or by [coming to a nearly idle endpoint](bugs/bug-uncompared-burst-counts-as-shown.md).
- Plans are [held back while more baselines fail than usual](../docs/policy.md#the-governor). That needs the new SDK, and the requests in `ebb status` then include those that failed.
- One service's requests neither hide another's bursts nor hold its plans back.
- A hold shortens at once when baseline gets quicker.
- One slow client does not set the cutoff for other clients or shards.
- The fleet's cut for stolen time and a gate's own do not multiply.
- A handler that computes on several goroutines, even more than the host has cores, does not leave baseline calls unread. If it starts over about 20 for each core, have each call `Yield` first, or its gate holds back.
- [A front end that is short of CPU](../docs/policy.md#a-starved-front-end) holds its plans back, with the new reason `starved`. [A squeezed host](../docs/policy.md#the-governor) cuts every pool.

**Records**

- A node is ready, and shown as a follower, only once it holds all that it may have acknowledged. A group that has lost a committed entry stays down until an operator accepts the loss.
- A node of a history that an override gave up cannot vote, acknowledge or answer. `ebb bootstrap` founds no second group.
- One flipped bit in the log is mended. Each node scans its database for damage, and copies a sound one.
- One full disk does not stop recording, and a prune takes no more room than is free.
- A clock that was wrong at the start or steps back past a prune, a new signing key or one outcome beyond a float does not get valid outcomes refused.
- A backup or export replaces no file without `--force`. Backups may be restored in any order, and new ones have a checksum on their end.
- A node takes up a replaced disk with no restart, waits for one that is unmounted, and does not take a copy of its folder for its own.
- Relays and commands do not follow another cluster that answers at a retired address.
- Old disks do not form a group again in its old size. Two damaged databases mend each other. Starved nodes keep their leader.
- A leader refuses batches before it decodes them, which bounds its memory.
- A grown pilot's first node that led alone on its old disk gives its records to the group, even after an override or a rebuild. For that, the role `server` may restore rows. No damaged node copies its database, and if its own is damaged it gives what it can read.
- A log that hangs, or whose reader has ended, does not stop a server, front or proxy. Up to 4 MiB of lines wait for it, and further ones are dropped.
- A damaged node does not wait for ever on a peer whose disk hangs. `ebb members remove` succeeds for a seat that is already removed, where a slow one said "refused".
- Reports, exports and restores leave out what an interrupted prune has left.
- `Record` does not fail beside a healthy ledger because of long tokens or a relay that cannot reach it. `ebb_http_outcomes_total` counts the HTTP port's answers.
- A pilot's old disk does not unseat its grown group by changing its address or adding a seat. A leader whose disk hangs hands over to any follower that is quick enough.
- The folder that a moved pilot left gets no vote if it has run since, and gives the group its records. `Record` leaves a leader whose disk hangs in a read.
- `ebb members` sends no change to a node that it shows as `foreign`, and refuses one while two copies of a folder both lead. A kill as a group shrinks to one does not leave it with no leader.

**Value and safeguards**

- `ebb value` holds its coverage for rare and skewed outcomes, and through a ledger outage, a change of `user_holdout`, large hints and a rollback. Where it lacks the data, it says so.
- A plan that was withdrawn for harm returns only on evidence that it no longer harms.
- `max_coverage` binds for names that look like numbers, for any spelling, on quiet shards and for older SDKs. Respelling a plan does not deal its users afresh.
- No second sees more than a cap, where one could see twice that. `Forward` obeys caps and the off switch.
- `ebb stop --wait` confirms only for gates that have said so, and names those that hold it up. A stop is not refused over its `--reason`.
- Rollbacks go one at a time, and pass over what was rolled back before. `ebb config history` fails while a change is yet to be saved, where it left that change out.
- A leader obeys a stop while a hung disk keeps it from being saved. On slow disks, changes succeed within `--timeout`, and one that times out says that it may still take effect.
- A call that runs on through a stop shows in `ebb status`, in `ebb_unstopped_gates` and in `EbbExtraWorkAfterStop`.
- `ebb stop --wait` counts every gate that can work, and a detached refresher cannot hold it up. It waits for a proxy's warm-up calls, and a proxy begins none during a stop or without a lease. `gate.Stats` has `Stopped`, and `gate.Config` has `Running`.

**Recovery and guards**

- Relays and ledger clients follow a group through `ebb members replace`, and through a name whose address changes.
- A cap of only a few calls a second admits work, and so does a shard that is far quicker than the cutoff. Clients leave a dispatcher that cannot reach one pool.
- Small requests and forwarded CPU count in a plan's cost.
- A gate does not rest or cut its share for a handler's waits, rationed fills or a full further tier. A forwarded call may go to its stage's `or:` pool.
- The proxy passes no `Ebb-` header in malformed HTTP/1: it takes it out, or resets the connection.
- A slow spell, a pause, one large allocation or one client's small sizes do not switch a plan off for long.
- A failing plan, a busier service, stray endpoints or a misconfigured gate do not take extra work from the rest.
- A policy of over 2 MiB is saved, less some shards. `ebb certs` keeps both CAs in a `ca.crt` during a change of CA.
- A bad set of certificates does not replace a good one. A connection that carries no baseline ends when its peer's certificate expires or its CA is taken out.
- Idle connections do not use up a server's files, and a page cannot reach the HTTP ports by DNS rebinding.
- With two relays of three cut from the controllers, peers reach the third within their lease.
- Spellings of one endpoint share one cutoff and one row of `ebb status`.
- Reasons, `ebb explain`, `ebb status` and the alerts are true in more cases.

## What the fixes cost

| Fix | Cost |
|---|---|
| [Safe start](bugs/bug-k11-unsafe-start.md) and [quicker holds](bugs/bug-k7-sudden-fall.md) | About 15 s to full coverage at a high rate. Some starts are held back by mistake, for 20 s or more. [Simulated harvest](../docs/harvest.md#simulated) falls by up to 0.04 in most scenarios, and by 0.05 to 0.14 in `mass-reclaim`, `mass-stall`, `value-drift` and `deep-rich`. |
| [Bursts and the safe start](bugs/bug-bursts-bypass-safe-start.md) | If load falls by a third while a plan grows, it waits up to 70 s, and goes to requests at random. With the safe start, `overload-ends` has about 0.3, where it had over 0.5. |
| [Failed baselines](bugs/bug-failed-baselines-are-no-harm.md) | A spell of failures of any cause leaves plans a third or less for 20 s, and they take 30 s or more to return. A lasting rise stops them for 20 s or more. One spell in each minute takes about five minutes in fifteen. |
| [Deep queues](bugs/bug-deep-queue-is-never-cut.md) | A gross slowdown of any endpoint that lasts 5 s stops all plans for 10 s or more, and they take up to 20 s to return. |
| [Calls after a plan returns](bugs/bug-late-call-served-again.md) | A plan's first 8 results in each process are held up to 20 ms, inside the cutoff. |
| [A drain of the front](../docs/front.md) | A busy HTTP/2 caller moves once it has rested for a second, or after 10 to 15 s. One that keeps reconnecting is sent away again and again after 20 s, and Node can lose a call each time. |
| [Caps in every second](bugs/bug-twice-the-cap-in-a-second.md) | A raise counts after 1 s, and a cap moves between gates a quarter at a time. Under a cap that binds, 19% fewer replies draw on it. About half of a cap of a few calls a second is used. |
| [Rare gains](bugs/bug-rare-gain-withdraws-good-plan.md) | A harmful plan is withdrawn no sooner than after 2,000 enhanced replies or 12 s. |
| [Stalls behind a paused job](bugs/bug-background-cpu-hides-stall.md) | In a model, 5 to 36% fewer jobs outlive a pause. |
| [Elections](bugs/bug-endless-elections.md) | A slower failover while round trips are over 37 ms. |
| [`--bootstrap` listens first](bugs/bug-bootstrap-flag-on-wiped-node.md) | 1.25 s at the first start. |
| [Durable last write](bugs/bug-k9-last-write-dropped.md) | A group of one syncs twice for each write, and takes 0.5 s longer to restart. |
| [Scans for damage](bugs/bug-k14-latent-damage.md) | A tenth of a core during a scan, and at most a hundredth over time. |
| [A pilot that led alone beside its group](bugs/bug-mend-copies-strayed-database.md) | If it is damaged or full, it waits to be emptied. Another damaged node may copy its database in vain before it tries the next. |
| [Strangers at retired addresses](bugs/bug-former-seats-tie-with-own-group.md) | If a group has left most of a caller's addresses, the first call waits for those that are silent: 0.4 s for a command, and 1 s for the ledger. |
| [Ballast](bugs/bug-k21-ballast-holds-no-room.md) | Each ledger node writes up to 64 MiB once. |
| [Every leader waits](bugs/bug-stop-confirmed-by-new-cluster.md) | In a new cluster, plans that draw on a cap start about 5 s later. |
| [Waits behind the proxy](bugs/bug-baseline-waits-on-its-own-worker.md) | Nearly all harvest where workers have their own queues, and up to about a third for a baseline with a long tail. |
| [No idle connections](bugs/bug-idle-connections-hold-workers.md) | The proxy opens a connection for each HTTP call of extra work. |
| [Holds at the front](bugs/bug-grown-pool-keeps-workers.md) | HTTP/1 callers that keep opening connections reconnect after most enhanced answers, and plans then pause now and then for 3 to 6 s. Reconnects that slow baseline are rationed, which can cost nearly all harvest: 78% enhanced fell to 4% with bursts on a listen queue of 5. |
| [Gates are stored first](bugs/bug-stop-forgets-silent-gate.md) | A new gate waits up to about 1 s for extra work, and gets none while the controllers cannot write. |
| [Squeezed hosts](../docs/policy.md#the-governor) and [starved front ends](../docs/policy.md#a-starved-front-end) | One squeezed host takes most of the fleet's harvest, whatever the cause. A front end that loses over about 2.6% of its time in stalls holds its plans back. |
| [Hung calls and warm-ups](../docs/proxy.md) | A proxy may take `--timeout` longer to exit. With `--warmup` and no controller in reach, it is ready 3 s later, and not yet warm, or a minute after its last failed warm-up. A dead gate with no share delays `ebb stop --wait` as others do, and hung calls that a proxy inherited hold it up until the backend restarts. |
| [Bytes ahead of an upgrade's answer](bugs/bug-upgrade-holds-early-bytes.md) | A request that is sent into a tunnel before the backend has granted it loses its `Ebb-` headers. |
| [Forwarded work](../docs/sdk.md) | A step that may forward to a priced cap is not copied or rescued. |
| [`max_coverage` on shards](bugs/bug-max-coverage-exceeded-on-a-quiet-shard.md) | A segment that is spread over shards with unlike prices gets less than its limit. |
| [Honest intervals](bugs/bug-harmful-plan-shown-as-sure-gain.md) | Clicks at 2% need 500 held-out requests for a row. With a small arm, intervals for skewed outcomes are 1.5 to 9 times as wide. |
| [Withdrawals stick](bugs/bug-harmful-plan-returns-by-default.md) | A plan that recovers only to no effect stays withdrawn. |
