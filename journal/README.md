# Journal

One file for each design decision: the problem, what was tried, and what failed. Older entries may describe mechanisms that have since been replaced.
[bugs/](bugs) has a file for each bug. The authors, testers and reviewers are models.

## The newest decisions

- [What the trial replaced](what-the-trial-replaced.md), [showing the promise](showing-the-promise.md), and [full, or too slow?](full-or-too-slow.md)
- [Every core of a host](every-core-of-a-host.md), [what a full site queues](what-a-full-site-queues.md), and [a limited wait](a-limited-wait.md)
- [The real service again](hops-holdouts-and-parts.md), [a coin for the twin](a-coin-for-the-twin.md), and [one call for a connection](one-call-for-a-connection.md)
- [A review of the tests that 0.6 changed](changed-tests-of-0.6.md)
- [The main job at full size, in three zones](full-size-in-three-zones.md)
- [Learning what a call costs](learning-costs.md), [waiting and idle hosts](waiting-and-idle-hosts.md), and [why a timeout still wins on a real service](a-short-cutoff.md)
- [Does stolen time follow work?](does-stolen-time-follow-work.md), and [only a coin convicts](only-a-coin-convicts.md)
- [The gate on one core](the-gate-on-one-core.md), and [a twin on several cores](a-twin-on-several-cores.md)
- [Leases that wait for no pricing](leases-that-wait-for-no-pricing.md), [a cheaper solver](a-cheaper-solver.md), [150 large services](150-large-services.md) and [new replicas at once](new-replicas-at-once.md)
- [Room for held replies](room-for-held-replies.md), [callers that leave](callers-that-leave.md), and [a client with little to do](a-client-with-little-to-do.md)
- [The handle decides](the-handle-decides.md) how a store's call is treated
- [The proxy never holds baseline](proxy-never-holds.md), [limits of the front](limits-of-the-front.md), and [a gate is told its interceptors](a-gate-is-told-its-interceptors.md)
- [Shared VMs in the lab](shared-vms-in-the-lab.md), [where the harvest goes](where-the-harvest-goes.md), and [the simulator's costs](the-simulators-costs.md)
- [Tests on virtual time, and a quicker CI](ci-on-virtual-time.md), and [the first real runs of 0.6](real-runs-of-0.6.md)

## Policy and safeguards

- [One governor in place of five guards](one-governor.md)
- [Judging growth by regression](safe-start-by-regression.md)
- [Fewer wrong convictions, and cheaper ones](wrong-convictions.md)
- [Three gains in the cutoff](cutoff-gains.md)
- [A cutoff for each cell](a-cutoff-for-each-cell.md)
- [A window that spans a fall in load](a-window-that-spans-a-fall.md)
- [Timeouts on an overloaded shard](timeouts-on-an-overloaded-shard.md)
- [The last windows of a zone that dies](latency-of-a-zone-that-dies.md)
- [One limiter, and which restraints are needed](one-limiter.md)
- [Prices from a sample of offered requests](prices-from-a-sample.md)
- [Which p99 the cutoff comes from](cutoff-windows.md)
- [A cutoff for a tail that moves](falling-tail.md)
- [Telling harm from noise](harm-test.md)
- [Harm or noise](harm-or-noise.md)
- [Seeing harm that no gate owns](quiet-periods.md)
- [Cutting extra work when time is stolen](stolen-time.md)
- [Holding substitution back after a loss](holding-substitution-back.md)
- [Who gets a shard, and what else was tried for harvest](bidding-for-a-shard.md)
- [A request whose shard is busy gets a second choice](book-then-choose.md)
- [A lead that did not repeat: a stall makes a pool look kept](stall-makes-pool-look-kept.md)
- [Pricing the work that a plan displaces](congestion-prices.md)
- [Why harvest stops near 0.62 at peak](what-limits-harvest.md)
- [A size limit did not bound the configuration's cost](yaml-nesting.md)

## Dispatching, stores and cells

- [One dispatcher for a cell, in place of tickets](dispatcher.md)
- [The ticket design, measured before the dispatcher](before-dispatch.md)
- [What was left in the dispatcher: transients, and low load](dispatcher-off-peak.md)
- [The speed of the dispatcher](dispatcher-speed.md)
- [Letting hosts ask for work](late-binding.md)
- [Tickets across a real network](distance.md)
- [Tickets broke the latency promise on nearly full hosts](ticket-allowance.md)
- [What the ticket design harvested](ticket-results.md)
- [A window for stores that have no gate](store-window.md)
- [Stages on all shards, and in the front end](fan-out-and-local-stages.md)
- [Forming cells](forming-cells.md)
- [Sizing cells by load](sizing-cells-by-load.md)
- [Cells inside zones](zones.md)
- [Prices by zone, and lending replicas](lending-replicas.md)
- [Saying how many replicas are worth having](replica-advice.md)
- [Plans whose outcomes have different units](worth-and-units.md)
- [Filling a model server's batches](batching.md)
- [Batches on real servers](batches-that-overrun.md)
- [Cheaper extra calls](cheaper-calls.md)
- [What each command costs, on large and bad input](cost-of-commands.md)
- [A gate leaves Go's monitor thread asleep](the-monitor-thread.md)
- [Large calls through the relay](large-frames.md)
- [Large calls go straight to the gate](direct-payloads.md)
- [Which steps move to a replica](moves-to-replicas.md)
- [Plans take turns to read a store](store-turns.md)
- [More work from a store, and a p99 of 5 ms](store-margins.md)
- [What breaks p99 beside a store](store-bursts.md)
- [The bursts at the rig's store](a-store-with-one-thread.md)
- [A store's window is kept full, and low bids do not queue](bidding-for-a-store.md)

## Leases and caps

- [Keeping a cap through a failover](cap-slices-across-failover.md)
- [Caps are taken at admission](caps-at-admission.md)
- [Relays alone enforce caps](one-mechanism-for-caps.md)
- [A leader for 30,000 gates](a-leader-for-30000-gates.md)
- [One policy for each service](one-policy-for-each-service.md)
- [A library for backoff, and none for the cap's buckets](buckets-and-backoff.md)
- [Spreading the news of lost gates](news-without-a-leader.md)
- [The control plane on a starved machine](overload-of-the-control-plane.md)

## Gates and the proxy

- [A gate in a pod](a-gate-in-a-pod.md)
- [Extra work under a CPU quota](cpu-quota.md)
- [Giving way when every processor is busy](one-core-polling.md)
- [Hosts with several cores broke the latency promise](threads-on-many-cores.md)
- [The kernel's own threads](the-kernels-own-threads.md)
- [The rig's ramp froze the hosts that it slowed](a-ramp-that-froze-hosts.md)
- [The proxy holds a slot until the backend answers](proxy-holds-slots.md)
- [The proxy passes baseline through as bytes](baseline-as-bytes.md)
- [The proxy rations how often baseline waits for extra work](rationing-waits.md)
- [Servers that refuse when they are full](servers-that-refuse-when-full.md)
- [Reaching every process of a gRPC server](grpc-worker-processes.md)
- [One version of a model in each reply](model-versions.md)

## Clients

- [Outcomes in a spool](outcomes-in-a-spool.md)
- [The agent runs `Do` for a request that another process serves](agent-and-python-client.md)
- [The front ends HTTP/1, and pools the backend's connections](front-ends-http1.md)
- [The front reads along with paired connections](front-reads-along.md)
- [Four failures of requests that no design removes](limits-of-a-sidecar.md)
- [Which stated limits a test reaches](stated-limits.md)
- [HTTP extra work travels in an envelope](http-in-an-envelope.md)
- [A transport of our own for extra work](lanes.md)
- [What each caller pays when 32 cores call at once](many-cores-calling.md)
- [Explaining one request](explaining-a-request.md)
- [A request takes a used connection only if it would directly](front-borrows-only-at-the-callers-risk.md)
- [The front reads HTTP/1 itself, and repeats no request](front-repeats-nothing.md)
- [The Java client](java-client.md)
- [A plan must take the result of every step](a-plan-takes-every-step.md)

## Replication and the ledger

- [A cluster's identity, by construction](identity-by-construction.md)
- [Making internal/quorum smaller than it was](shrinking-quorum.md)
- [Peers are known by role, not by host name](identity-by-role.md)
- [Keeping acknowledged data when a disk comes back old or empty](stale-disks.md)
- [Copying a node of any size](copying-a-large-node.md)
- [Damaged files, full disks and thin rosters](damaged-and-full-disks.md)
- [A segment-file Raft log, and pebble behind a guard](raft-log-and-disk-errors.md)
- [Limits of replication that no fix removes](limits-of-replication.md)
- [Limits of records and value that stay in 0.5](limits-of-records-and-value-in-0.5.md)
- [Limits of leases and stops that no design removes](limits-of-leases.md)
- [How the ledger stores a million records a second](ledger-layout.md)
- [Reports from hourly tallies](hourly-tallies.md)
- [Reports on parts of hours](parts-of-hours.md)
- [Reports from any second](index-of-seconds.md)
- [Late records no longer have their hour tallied again](late-verdicts.md)
- [Winning back the ledger's intake](intake-in-0.4.md)
- [Named outcomes and guardrails](named-outcomes.md)
- [Four limits on records that stay, and one that went](limits-on-records.md)
- [Records leave with the lease's renewal](batching-records.md)
- [A backlog of records broke the latency promise](pacing-a-backlog.md)
- [Two heaps that would not stay flat](memory-that-rose.md)

## Measuring value

- [How the running estimate forgets, and what it compares with](following-uplift.md)
- [Withdrawing a plan only on proof](always-valid-withdrawals.md)
- [Recording a request's whole chance of treatment](whole-chance.md)
- [How narrow an interval can be](least-width.md)
- [Room on one side of an interval](room-on-one-side.md)
- [Learning value from features](learning-from-features.md)
- [After a late upload, no rule can tell harm from delay](late-uploads.md)
- [Recording the version that served](version-that-served.md)
- [Pooling a request's hints, and not waiting for the tick](pooling-hints.md)
- [What we knew before writing any code](starting-evidence.md)
- [What is not measured](what-is-not-measured.md)
- [Which sketch](sketch.md)

## The lab, results and reviews

- [What the fixes of 0.5 cost](cost-of-0.5.md)
- [Tests changed for 0.5](tests-changed-for-0.5.md)
- [Tests of the symptoms of the sidecars' old bugs](symptom-tests-of-the-sidecars.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Running on many machines](at-scale.md)
- [Losing a zone on a real network](a-zone-on-a-real-network.md)
- [How many cores a cell of timed hosts needs](cores-for-a-timed-cell.md)
- [Changed tests, reviewed](changed-tests-reviewed.md)
- [Reading the code against what it rests on](code-review.md)
- [Every scenario once on real processes, with the dispatcher](every-scenario-once.md)
- [Real faults without root](faults-without-root.md)
- [The commit that later versions are measured against](first-working.md)
- [Scores on the fleet scenarios](fleet-scores.md)
- [An independent check of the promises](independent-check.md)
- [Judging real fleets](judging-real-fleets.md)
- [One window of a mass reclaim broke the latency promise](one-bad-window.md)
- [Solving the oracle's linear program](oracle-by-decomposition.md)
- [Testers' cases, run again during 0.4](outside-cases-for-0.4.md)
- [Making the peers strong](peers.md)
- [Ebb and its peers on a quiet machine](peers-on-a-quiet-machine.md)
- [Results on real processes before 0.4](real-results-before-0.4.md)
- [What random fault schedules found](random-fault-schedules.md)
- [Real fleets on real processes](real-fleets-on-real-processes.md)
- [`steady` and `real-models` on the standard rig](standard-rig-during-0.4.md)
- [What 0.2 fixed, and what it changed in the lab](release-0.2.md)
- [What 0.3 fixed, and what that cost](release-0.3.md)
- [Reviewing the lab, and three fault tests that had been changed](reviewing-the-lab.md)
- [Keeping the rig out of its own measurements](rig-lag.md)
- [A round trip on every link, without root](round-trip-without-root.md)
- [Simulating real fleets](simulating-real-fleets.md)
- [Simulating 3,000 hosts in minutes](simulator-epochs.md)
- [Making the simulator cheaper](simulator-speed.md)
- [`go test ./...` on two cores](test-time-on-two-cores.md)
- [Tests changed for 0.4](tests-changed-for-0.4.md)
- [Tests that need some CPU](tests-that-need-some-cpu.md)
- [What the demo's one pair can show](what-one-pair-shows.md)
- [What the checker trusts, and how runs are recorded](what-the-checker-trusts.md)
- [The fault check, midway through 0.4](fault-check-during-0.4.md)
- [The last check of 0.4, and what was left out](last-check-of-0.4.md)
- [The last check of 0.5](last-check-of-0.5.md)
- [The outside cases, during 0.5](older-cases-during-0.5.md)
