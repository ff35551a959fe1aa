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

Copies from two clusters share nothing, yet only the larger counted. Worse, an hour had room for one kept tally, so a restore or a prune dropped the smaller for good.
A tally now lists its clients, at about 10 bytes each, and no kept tally replaces another. A report adds up the copies that share no client. A cluster's id would not do, since restored records do not carry one.
If a kept tally displaces only some of an hour's records, the rest are read again until they too are kept. A tally of over 65,535 clients lists only some, and is taken to share them with every other.

On real servers, ledgers of 196,009 and 98,048 requests gave 294,057 after a restore, and again after a prune and a second restore. The tests are in `copies_test.go`.

## A stale count after a rollback

A reviewer's lead was right. A restore can bring estimators of named outcomes into a ledger that 0.3 still opens. 0.3's checkpoint then deleted the side entries but not their count, so the next upgrade could not load the journal.
The count is now in the journal's own table (`TestSideEntriesGoWithACheckpointOfVersion03`). It was not shown on real processes.

## A regenerated test file

`kept-0.4.json` was rewritten twice, when the estimator changed. The stored tallies beside it never changed, nor did any count of requests in it. The test now also compares them with a scan of the records that they were made from.
