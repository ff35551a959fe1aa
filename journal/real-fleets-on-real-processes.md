# Real fleets on real processes

## The problem

The simulator's scores on fleets with zones, stores and batching mean little until real processes agree with them. The rig must make those fleets with no root.

## Choices

| Need | Chosen | Not chosen, and why |
|---|---|---|
| Distance between zones | Each write's stamp carries its sender's zone, and the reader adds the delay. | A table of addresses: a listener sees only an ephemeral port. |
| A neighbor | A process that spins on the host's core, with the host at nice 19. Asked for 25% of a core, its spinning thread got 23.8%. | Real-time priority needs root. SIGSTOP takes all of a host's cores at once, and a gate would see a stall. |
| A store's one queue | One more thread than cores, so that calls join the queue as they arrive. At 1,500 calls/s on a busy machine, p99 was 6 to 16 ms in four runs. | As many threads as cores used 0.03 cores less, and gave 12 to 30 ms. |
| A model server's proxy | A process of its own on the replica's cores. | In one process, the gate would count the model's CPU as its own. Not built. |
| Counting payload | At the worker or proxy, which can see the last hop's zone. Calls that are refused earlier are left out. | The front end does not know where its calls go. |

## Real against simulated

Every burning run of these scenarios at this size is here. Each is one pair on a 32-core AMD EPYC VM: `ebb lab run ARGS --pairs 1 --no-more-pairs`, and `ebb lab sim` with the same build and seed.
Harvest is given with the latency gate ignored. In all of them purity and durability held, and no request failed outside a killed front end.

| ARGS | Build | Latency | Worst window | Real harvest | Simulated | Gap |
|---|---|---|---|---|---|---|
| `zone-loss --hosts 19 --shards 1` | fda6c92 | inconclusive | 1.045, and 1.289 in the lost zone | 0.426 | 0.398 | -0.028 |
| `wide-store` | fda6c92 | **broken** | 1.235 | 0.282 | 0.368 | **0.086** |
| `real-models` | fda6c92 | inconclusive | 1.106 | 0.345 | 0.407 | **0.062** |
| `wide-store` | 78e7b0c | inconclusive | 1.147 | 0.343 | 0.383 | 0.040 |
| `real-models` | 78e7b0c | inconclusive | 1.116 | 0.280 | 0.377 | **0.097** |

The first three pairs had a quiet machine. In each of the last two, its cores waited about 40 s in all for the hypervisor. The aim was a gap of at most 0.06.

- **`real-models`, first gap.** The proxy took 0.10 of each replica's core, several times what the simulator charged. With [its measured cost](simulating-real-fleets.md), the simulator gives 0.368 for that build. That correction was made after seeing this run.
- **`real-models`, second gap.** The governor cut twice in the real run and throttled 4.6% of its requests, against none in the simulator, which has no stolen time unless a scenario asks for it. That is likely part of the gap, but no run separated it. In both runs, deep plans were late more often: 43% and 47% of attempts, against 29% and 38% simulated.
- **`wide-store`.** Real runs served about 70% as many deep replies as simulated ones, both times. A wrong guess was the store's cost for each call: it is 140 µs, and the simulator charges 160. A store's window shrinks on its slowest reads, so the real tail of those may be the cause. That was not tested.
- **The broken run** had 26 of 1,244 requests over the limit in the second after the neighbor arrived, with next to no stolen time. The later build did not break there, but its median of requests that attempted nothing was 1.100 times the control's, right at the limit. So `wide-store` is not shown to keep latency on real processes.

No `--null` run of these scenarios was made on real processes. No control timed out.

## The gaps

**`real-models`: stolen time.** One more pair at 1f112e0, whose cores waited 1.3 s in all for the hypervisor, passed at 0.334 against a simulated 0.374. The gap is 0.040, and the governor cut nothing.
The 0.097 above came with 40 s of waiting and two cuts. What is left is in the heavy plan, which was late 5,769 times against 4,237. The real control's p99, which sets the cutoff, is 56.0 ms against 57.9.

**`real-models` with [full batches](batching.md): late answers.** Three pairs of its first 70 s at a3b2b73 gave 0.531 against a simulated 0.609, so the gap is back at 0.078.
On the rig, a batch's answers pass through the proxy on the core that is already running the next batch. The simulator sends them at once. `bench/patches/batch-answers-wait.patch` delays them:

| | Harvest | Heavy plans late | Wasted CPU |
|---|---|---|---|
| Real | 0.531 | 15% | 29% |
| Simulated | 0.609 | 2% | 21% |
| Answers wait 1.5 ms | 0.582 | 7% | 23% |
| **3 ms, about a time slice** | 0.541 | 12% | 27% |
| 6 ms | 0.456 | 25% | 34% |

One delay fits all three columns, though it was not measured on the rig. The same 3 ms costs 1f112e0 only 0.007. So the dispatcher's new timing of batches seems to leave no room for it.

**`wide-store`: stray slow reads.** With [turns](store-turns.md), three real pairs give 0.368 and three simulated ones 0.456. A build that logged every read found a tail in the real *control* that the simulator lacks.
The likely cause is that the rig's store has two threads on one core, so an answer can wait for a time slice behind later calls. `bench/patches/store-loses-its-core.patch` models that with one free number, the share of answers that wait while calls queue.
These are single pairs of `bench/scenarios/store-neighbors.yaml`:

| | Control's reads: p50, p90, p99 | Deep replies | Harvest |
|---|---|---|---|
| Real | 0.9, 2.0, 3.8 ms | 12.9% | 0.348 |
| Simulated | 0.9, 1.5, 2.4 | 19.1% | 0.410 |
| 5% wait | 0.9, 1.6, 3.4 | 15.0% | 0.374 |
| **10% wait** | 0.9, 1.8, 4.1 | 12.7% | 0.348 |
| 20% wait | 0.9, 2.1, 4.5 | 11.0% | 0.318 |

With that 10%, three simulated pairs of `wide-store` then gave 0.377, which is 0.009 from the real ones. So the tail explains the gap: the window takes each such read for a queue.
That the threads cause the tail is not shown. A store with one thread was tried on a busy machine, whose noise hid any difference.

The patch is not applied. A scenario's store is defined to serve in order of arrival, so it is the rig's store that should change.

## Fields together

Fifteen generated scenarios of 12 timed hosts and 14 s drew zones, cells, cores, kinds of feature host, fan-out, batches, payloads, hints, features, other services, groups, picks, neighbors and faults of zones at random.
All ran in the simulator. Ten ran in `bench compare`, with Ebb and each of the nine other entries in turn, and five as three labs on loopback, three of those with a store.
None crashed or broke a promise other than latency, which was not looked at. Each control lost exactly as many requests in a killed zone as its simulated twin.
