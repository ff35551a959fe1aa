# Relays alone enforce caps

**The problem.** Each cap was [sliced twice](caps-at-admission.md): among relays for declared draws, and among gates for calls. That left three faults.

- The two sums were each under the cap, but their total was not. A plan with no gate, beside one that called twice, could pass it.
- A dead relay's slice was idle for about 6 s. Under a cap of fewer than about 100 draws a second, the standby's 3% was less than one draw, so capped plans stopped.
- The leader kept an account for every gate, which was [its largest cost](a-leader-for-30000-gates.md).

Every call passes through a dispatcher, forwarded ones too. So the earlier reason for keeping gates' slices, that only gates see repeated calls, was wrong.

## Counting calls beside declared draws

| Option | Why not |
|---|---|
| Add the two | It halves the cap for every ordinary plan. |
| Let each call spend its own request's declared draws | A forwarded call may reach another relay, which has not seen the request. That relay's own admissions fill its slice, so the call would be refused after the plan had begun. |
| Send the unspent draws along with each job | Gates of 0.3 would drop them. The dispatcher would also have to guess which stage forwards. |
| **For each plan and pool, count the greater of the two sums** | Chosen. It needs no id of a request and no change to gates. A forwarded call is covered wherever that relay admits as much of the same plan. |

Only the last was built. It counts twice where front ends and forwarding hosts use different relays, which costs harvest and never the cap.

## A relay's death

A silent relay may still be drawing, so its slice is safe to reuse only after its lease and one more second. A slice must also outlast an election.

| Option | Why not |
|---|---|
| Make whole slices short-lived | An election of over a second would stop all capped plans. |
| Give each standby one whole draw | With 60 relays and a cap of 100 draws, 59 would be idle all the time. |
| Have a majority of controllers vouch for each relay | The waits come one after another, and add up to over 2 s. |
| **Make a quarter of each slice short-lived** | Chosen. The quarter lasts 450 ms, and is at least one draw. |

These too were reasoned about, and not raced. Two more changes were needed to get under 2 s.
A raise used to wait a second at the holder. Now relays report their draws of the last second, the leader counts those, and a raise applies at once. That also ends the overshoot of long plans while a slice moved.
And demand now counts in full as soon as it appears, and ends as soon as six draws are overdue.

**Wrong guesses.** At first a new leader never extended the short-lived quarter, so every election cost a quarter of a binding cap for 5.5 s. It may now do so for 700 ms past the quarter's end, and a leader frees the quarter only after a quorum round begun later than that.
A quarter of exactly one draw fell short of that draw in its last digit, and admitted nothing.

## An election during a shift

The tests' floor, that 70% of a cap stays in force through a failover, was at first checked only for gates. On relays with changing demand it failed: a quarter was moving, and an election of 1.5 s took a quarter of the rest.
Now what is moving comes out of the short-lived parts. A relay that is being cut keeps enough that lasts, and one that is being raised has less that is short-lived, by what it still lacks.

In `TestAShiftBetweenRelaysIsQuickAndSurvivesTheLossOfEitherOrTheLeader`, the least that would outlast an election went from 0.56 of the cap to over 0.70. The shift takes the same 11 rounds.
By itself, in three simulated pairs, it leaves the harvest of `tight-cap` at 0.773, and takes that of `dispatcher-faults` from 0.622 to 0.625.
Smaller steps would have kept the floor too, but would make a shift about four times as long, so they were not built.

## Measured

`go test ./cmd/ebb -run '^$' -bench Takeover -benchtime 1x` kills and pauses each of two real relays. Three runs of each, old and new side by side, on four shared cores:

| Cap, draws a second | Longest gap, before | After | Share of the cap used, before | After |
|---|---|---|---|---|
| 20 | 6.40, 6.14, 5.95 s | 1.52, 1.57, 1.61 s | 0.53, 0.54, 0.52 | 0.67, 0.67, 0.63 |
| 4 | 6.38, 6.69, 6.43 s | **2.55, 2.09, 3.33 s** | 0.38, 0.36, 0.46 | 0.57, 0.56, 0.55 |

At 4 draws a second, prices thin the attempts at random, and gaps of 1.7 to 2.3 s come with no fault. With steady attempts, `TestCappedPlansResumeWithin2SecondsOfLosingTheirRelay` holds from 2.1 draws a second up. A smaller cap cannot be divided.

In the simulator (three pairs, with the other changes of the same commit), `dispatcher-faults` went from 0.606 to 0.624 and `steady` from 0.639 to 0.647. `tight-cap` did not gain: 0.740 before, and 0.737 after.

**Versions.** A dispatcher of 0.3 leaves draws to gates, and so does any dispatcher under a leader of 0.3. Gates therefore keep their buckets. A gate that sees draws asks for a slice, and gets it from the same total as the relays.

## How draws are counted

A dispatcher sets a plan's declared draws aside when it admits the plan, and a call's draws when it sends the call. Each counts until a second after it ends. For each plan and pool the greater of the two sums counts, and the total stays within the relay's slice.
A call that a handler forwards through another relay than the plan's is counted at both, unless that relay has admitted as much of the same plan.

The leader counts a slice until the relay has applied a later grant or the grant has run out, and the draws made under it for a second more. A cut thus comes before the raise that it pays for. Large shifts go in steps, which leave three quarters of the cap in force. What is moving comes out of the short-lived parts described below, so an election during a shift still leaves 70%.
