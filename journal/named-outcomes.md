# Named outcomes and guardrails

A token took one outcome, so a plan that won clicks and drew complaints looked like a pure gain.

## Storage

| Option | Verdict |
|---|---|
| Columns on the assignment's row | Outcomes come hours apart, and sealed rows are never changed. |
| A row under a derived id, in the old format | 0.3 would store it, and then count it as another request. That is a wrong answer during an upgrade. |
| **A row with a name, in a new format that waits for every member** | Kept. |

Duplicates are found in the same set of bits as before, under the token's source with the name's hash folded in. A table of names would need a limit, and one sender of junk names could use it up for good.
At first a named row never stood for its request, which was [a bug](bugs/bug-tallies-depend-on-order.md). The fear was that a complaint from a time whose notices were lost would look like a notice, and vouch for the clicks around it.

On the wire, a plain `name` field would have been dropped by a relay of 0.3, and the complaint acknowledged as the click. Leaving `outcome` unset would have had it acknowledged as a notice, and lost.
So `outcome` is NaN beside a named one. 0.3 refuses that, and the sender reads the refusal as `upgrading` and tries again.
HTTP had the same hole until a tester posted `name` beside `outcome` to a server of 0.3, which stored it as the unnamed one. A named entry now has `value` instead, and 0.3 refuses a batch with no `outcome`.

## Which outcomes get a running estimate

Every notice must reach each estimator that counts silence as zero, on the one thread that applies the log. Following every name would make intake fall with the number of names in the whole cluster.
The controller therefore lists the pairs of plan and outcome that rank or guard, and a notice reaches only its own plan's. Outcomes that are merely reported are summed off that thread, in [the tallies](hourly-tallies.md).
The cost is that a new guardrail starts with no evidence.

## The test

A guardrail credits each delivered reply with the tolerated loss, and applies the existing always-valid test for harm. The credit is added when judging, not when observing, so the limit can change without losing evidence.
The mirror image of that test lets a plan return, with [further conditions](bugs/bug-guardrails-trust-silence.md). Returning on a proven gain in the ranking outcome, as other withdrawals do, would have brought a clickbait plan back a second later.

A relative limit, such as 2% of baseline, was left out. It needs the baseline's error inside the bound.

Each guardrail has the harm test's allowance for false alarms to itself, so a plan whose true losses all sit exactly at their limits has that much for each.
`TestAPlanThatRaisesClicksAndBreaksAGuardrailIsWithdrawn` runs three server processes, the SDK and a gate through a tolerated loss, a withdrawal and a return.
