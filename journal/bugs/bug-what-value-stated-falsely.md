# Three known issues in which value stated something false

## A guardrail counted requests that were known only by a click

While notices are lost, only clickers reach the ledger. A plan that won clicks and changed no order seemed to lose 0.29 orders a reply, and broke its guardrail (`TestAGuardrailCountsARequestOnlyByItsNotice`).

A request now counts for a named outcome only by its notice. The catch is that a click often overtakes its notice, which is then a duplicate and is not stored.

| Option | Verdict |
|---|---|
| Drop such requests | Not built. It would drop quick clickers while all is well. |
| Hold them, and judge by their neighbors later | Not built. At full size the hold would overflow first. |
| Put the late notice in the journal's usual entries | Not built. Their count decides where blocks end, so a node that replayed an older build's log would number its blocks differently. |
| **Side entries in the journal** | Kept. Only a ledger that follows a named outcome writes them. |

## A withdrawal looked like outcomes on their way

The note compared recent requests with earlier ones, of which more had been enhanced. It now also compares enhanced and baseline replies each with their like (`TestAWithdrawalIsNotTakenForOutcomesOnTheirWay`).

A fall for everyone remains. Take one world where half of the outcomes stop at noon, and one where they begin to take a day. Until the next noon their records are the same, so no design can tell them apart.
The note now states the fall, and gives both causes.

## An hour with a kept tally and restored records

The sum over two sets is their two sums less the sum over what they share. A kept tally exists so that nothing about single requests remains, so the shared part cannot be known.
The larger copy is used, and the report says so. That is a limit.

Copies from two clusters share nothing, and could be added if a tally named its clients. That was not built, and stays a known issue.
