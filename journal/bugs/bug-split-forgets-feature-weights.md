# Moving a plan to a service lost its feature weights

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Replies that gain nothing went from 1% of the enhanced ones to half.

**Cause:** The ledger keeps weights under a layout's random number. Only the saved terms of one service had that number and its bins.

**Fix:** `Belongings` is now the one record of what plans have learned and what restrains them: accounts with their allowances, withdrawals, cuts, the safe start's verdicts, pools' shares and feature layouts. Every save holds it as it is at that moment, and a move and an import pass it on. Two services may then hold one layout. They share it until one changes its bins, and that one draws a new number.

**Test:** `TestEveryFieldOfAPlansBelongingsIsCarried` in internal/control/services fills every field by reflection, so it also fails if one is added and not carried. `TestServicesShareALayoutOnlyUntilOneChangesIt` is beside it.

That test also showed that a feature with no bins yet lost its place in a takeover. It now gets it back.
