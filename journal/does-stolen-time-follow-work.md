# Does stolen time follow work, and how soon?

**Where it follows at all, it follows within 0.2 s.** That was on two VMs of nine, both of 8 cores. No VM showed a loss that lags.

## The question

A trial that switches extra work by a coin sees only harm that follows the coin within a slice. Runs of the demo suggested that a hypervisor takes more time from a guest that does more work, but the treated half always ran first.
If the loss follows within half a second, short slices can replace the cuts for stolen time. If it takes many seconds, they cannot.

One 32-core VM cannot answer this for small VMs that share a host with other tenants, which is where harvest collapses. So the same tool also ran on eight small ones at once.

## The measurement

`bench/steal` keeps every core 45% busy with bursts of 3 ms, and a coin adds 30%. Slices come in couples, one on and one off in a random order.

```sh
go run -C bench ./steal run FILE --spells 20s,60s,240s --rounds 3   # each small VM: 16 minutes
go run -C bench ./steal run FILE --spells 8s,16s,40s                # the large one, six times
go run -C bench ./steal report FILE
```

Each figure is the percentage of the machine's time that was stolen with the coin off, and what the coin added, with two standard errors. The small VMs had 150, 45 and 18 couples, and the large one 120, 24 and 6.

| Cores | 0.2 s | 2 s | 20 s |
|---|---|---|---|
| 2 | 0.3, -0.2 ±0.2 | 4.9, -1.2 ±1.4 | 2.2, -1.7 ±2.1 |
| 2 | 0.6, -0.2 ±0.3 | 0.3, +0.2 ±0.2 | 1.7, +3.8 ±4.3 |
| 2 | 9.9, +0.9 ±1.2 | 1.7, -0.8 ±1.1 | 2.6, -1.0 ±2.0 |
| 2 | 0.2, +0.1 ±0.2 | 1.8, -0.7 ±0.5 | 1.1, -0.3 ±0.3 |
| 4 | 0.2, -0.1 ±0.1 | 1.5, -0.4 ±0.6 | 0.8, -0.4 ±0.4 |
| 4 | 1.7, 0.0 ±0.3 | 2.0, -0.1 ±0.6 | 1.4, -0.1 ±0.7 |
| 8 | 12.7, **+3.6** ±0.8 | 12.4, **+4.1** ±2.8 | 11.7, **+3.6** ±3.4 |
| 8 | 3.4, **+2.4** ±0.9 | 1.9, **+2.1** ±1.2 | 2.7, +1.4 ±1.7 |
| 32, with priority on its host | 0.01, +0.06 ±0.03 | 0.01, +0.03 ±0.02 | 0.01, +0.04 ±0.05 |

- On the 8-core VMs the effect is as large in slices of 0.2 s as in those of 20 s. Fitted, `with_extra` is 0.15 and 0.06, and a longer `lag_s` explains little more on the first (1.9% of the variance at 20 s, against 1.3% at 0.05 s) and less on the second.
- On the six smaller VMs, 5 s of stolen time had a median of 0.4%, a p95 of 7% and a most of 52%, whatever the coin did. That is what today's guards take for harm.
- The large VM's effect is real and far too small to matter. It was +0.27 in its first minute and none in its sixth, which fits a host that makes room for a new guest. The 24 s that the demo once lost was not reproduced.
- Sleepers woke late more often with the coin on, even on the 4-core VMs whose stolen time did not move (+0.1 to +0.4%). So lateness is not a stand-in for stolen time.

## What it changes

`bench/scenarios/measured-vms.yaml` has these losses: `with_extra: 0.11` and `lag_s: 0.05` on a quarter of the serving hosts, and the smaller VMs' spells on all. Its pauses' lengths are those of the practice scenarios, since the tool does not record them.
`work-draws-steal` is about three times as strong as what was measured, and `work-draws-steal-slowly` describes something that was not seen.

## What it cannot say

All nine VMs were of one provider, on one day. With 18 couples, a lagging effect of 2% could hide on several, and one 2-core VM's +3.8 ±4.3 may be such an effect. Nothing slower than 20 s was tried.
The work only computes. It sends nothing and touches no new memory, and the demo does both.
