# Caps are taken at admission

Gates no longer hold slices, and the gaps that this entry ends with are closed: see [the later decision](one-mechanism-for-caps.md).

**The problem.** Only gates enforced caps. A plan that declared draws and then called Redis itself, as the docs advised, reached 106,100 keys/s under a cap of 60,000, while `ebb status` showed 0. A tester, which is a model, found it. Such a plan never even sent its order, since that left with the first call.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Lease slices to clients | 100,000 slices would each be smaller than one draw. |
| Charge a stage that was never called when the plan ends | The store has been read by then. |
| Charge at the relay only for stages that have no gate | A gated stage's plan may also call a store itself, which is what the tester did. |
| Move caps from gates to relays altogether | Copies of a job, repeated calls and forwarded calls draw more than the plan declared. Only gates see those. Relays of 0.3 would enforce nothing. |
| **Slice each cap twice: among relays for declared draws, and among gates for calls** | Chosen. Nothing is counted twice, and each limit holds by itself. |

A relay is one more account in the leader's book, so failover, horizons and turns for small caps apply unchanged. Relays split evenly all of a cap that their demand leaves, and at least 3%. With only the 3%, a relay that took over a cell had almost nothing, and `dispatcher-faults` missed two checks.
A draw is set aside at admission and counts until a second after the plan returns, because the plan may make it at any time in between. The relay's account also makes a stop wait for plans that no gate sees.

**What it costs.** A plan that draws starts one round trip later. A plan that takes time *t* can use only 1/(1 + *t*) of a cap, with *t* in seconds. Draws are not given back if a gate then refuses the plan, since it may have made them.

**What it does not cover.** An SDK of 0.3 starts its plan without asking. If one plan draws out of the gates' sight while another's calls draw more than it declared, their sum can pass the cap.
A slice takes about 250 ms to move between relays, so a plan that runs for longer can draw just after its relay has given the slice up.

**A mistake.** A leader of 0.3 gives relays no slices, so in a rolling upgrade the new relays refused every capped plan. They now leave caps to the gates under such a leader.

**Another.** Capped attempts were first counted as refusals. Prices then took the cap for less loaded and sent it more, so it went to whoever came first: `tight-cap` fell from 0.77 to 0.58.

**A relay's death idles its slice** until its lease has run out, about 7 s in all. With one cell and a cap that binds, that is nearly the whole cap. Gates' slices had no such gap.

**Tests.** `TestACapBindsAPlanThatCallsNoGate`, `TestRelaysTogetherAdmitNoMoreThanACapThroughRandomFaults`, `TestAStopWaitsForPlansThatNoGateSees`.
