# Tallies and exports depended on the order of rows and restores

A tester, which is a model, showed three wrong answers on real processes. Two more of their kind were found by reading.

## A restore left a quarter of a named outcome's uplift

A thinned ledger's backup has each notice just before its unnamed outcome, which may be millions of rows after its clicks. The target tallies while it is restored.
It held 4,096 clicks an hour as doubts, and filed the rest for good as having lost their notices. The truth was 0.3, and the report said 0.067.
The seeded comparison with a scan had missed it, because its histories had fewer rows than a tally holds doubts.

| Option | Verdict |
|---|---|
| Put the notice before the first outcome of any name, or pause tallies during a restore | Not built. Notices that come late on a live ledger do the same harm. |
| Hold every doubt as a record | Not built. After an outage, each report would read all of its outcomes. |
| **List the verdicts that may change, and make the tally again if they do** | Kept. It takes 33 bytes for 64 IDs, until all 64 are known. |

Only guesses with new neighbors are checked. An hour is made again once the blocks of IDs with a wrong guess hold a thousandth of its requests, so an hour of under 64,000 is exact.
With no such slack, each late outcome at the edge of an outage would cost minutes at full size. The room for doubts now follows the size of a block, so the tests' small ledgers overflow it.

`--scan` had the same fault past a million waiting rows. It now reads the records again, with what the first pass learned.

## An older backup displaced a kept tally

Two copies of an hour were compared by their assignments, which late outcomes do not change: 0.074 for 0.3. They are now compared by assignments plus outcomes, which every record raises.
If neither copy contains the other, no choice is exact, since a kept tally has no IDs. The report then has a note.

## A named outcome with no notice was no assignment

After an outage, 158,456 of 271,368 requests were counted, and each outcome's export had different rows. A named outcome can now be its request's first row. The set that finds duplicates marks those, so they do not vouch for their neighbors.

The first version also gave such requests to the running estimators. That passed the tester's script, in which every request has an outcome. But where only clickers are known, a plan that wins clicks would seem to lose every other outcome.
So the journal and the estimators get the same rows as before, and the notice is dropped only on its way into a block.

The set now also marks the requests whose notice came first. Before, a named outcome was judged by its neighbors even then, so a request could count while its click was left out.

## Tests

`go test ./internal/value/ledger -run 'NoOrder|TalliesSay' -tally-seeds 200` shuffles rows, thins, and restores two backups in either order or at once. It compares reports with a scan, and exports with what was sent.

## Cost

`lab/ledgerload --rate 0 --batch 2000 --notices --thin --for 12s`, alternating on 3 cores of a busy machine, took 306, 279 and 308 thousand records a second before, and 289, 265 and 300 after. The changes were not timed apart.
One case was not measured. If nearly every request has an outcome that overtakes its notice, out of order, on many slow clients, verdicts may change often enough that the current hour is read again and again.
