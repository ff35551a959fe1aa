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
