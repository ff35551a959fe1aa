# Other hosts' extra work timed requests out on a nearly full host (K1)

**Found by** a run at 200 hosts on shared VMs, [whose kernel workers carry packets](../the-kernels-own-threads.md#2-a-worker-takes-a-hot-hosts-last-few-percent). Its timeouts had never been repeated.

**How it showed.** It repeats on one machine, with a process on the hot host's core that computes for each packet on loopback. That stands in for the kernel's worker.

```sh
unshare --net sh -c 'ip link set lo up; bench/cases/crowded-core ./ebb serving-2 0 packets 15 -- \
    bench/scenarios/hot-host.yaml --hosts 5 --pairs 1 --no-more-pairs --out out'
```

Each row is one pair, with burn, on eight cores of a busy 32-core VM. Figures are treated against control.

| Build | µs a packet | The worker's share of the core, % | p99, ms | Timeouts | Harvest, gate ignored |
|---|---|---|---|---|---|
| 0e7484f | No worker | | 120, 112 | 0, 0 | |
| 0e7484f | 12 | 14.0, 10.3 | 585, 311 | 0, 0 | |
| 0e7484f | 15 | 15.6, 10.6 | 835, 356 | **33**, 0 | |
| Fixed | 15 | 14.1, 10.0 | 400, 287 | 0, 0 | 0.18 |
| Fixed, again | 15 | 14.4, 11.1 | 455, 431; worst window 2.07 | 0, 0 | 0.20 |

**Cause.** The hot host's gate is closed already, and the others' cores are fine. Stolen time counted only the hypervisor's share, as a mean over the fleet. The queue outlasts a quiet period, so those show nothing.

**Fix.** A gate reports that it is [squeezed](../../docs/policy.md#the-governor), from the kernel's count for its own cores, and one such reserved host cuts every pool. Attempts fell from 73% of requests to 13% within 4 s.

**Tests.** `TestAFullHostIsSqueezedIfOthersTakeMoreThanItLeaves` in `gate`, and `TestOneSqueezedHostCutsEveryPool` in `policy`.

**Cost.** While one reserved host is squeezed, by anything, the whole fleet has an eighth of its spare CPU. It takes about 40 s to get it all back.

**What is left.** p99 is still over the promise there. Records' packets go on, and in this layout the worker also carries the ledger's own. A host that is within a percent of full can still time out on those. `TestASqueezedHostCarriesNoneOfEbbsPackets` is expected to fail.
The proxy cannot tell its backend's CPU from a neighbor's, and reports nothing. Nor does a gate behind a relay that has not been upgraded.

**Rejected, by reading.**

- Cutting for any host that is full. One overloaded host would end the fleet's harvest, with nothing to gain by it.
- The wait for a core in `schedstat`. On one core it counts the Go runtime's own threads waiting for each other.
- The gate's busy time less its CPU time. A service that waits for others outside `Waiting` would always look squeezed.
