# A controller's folder gave its signing key before the records

**Found by:** A tester, which is a model, as `controllers-folder-lets-later-value-win`.

**How it showed:** A sender retried 100 outcomes with a second value while the target called them `foreign`. The controller's folder was imported before the ledger's, or one folder's first import failed on a full target. All 100 acknowledged values were replaced for good. The target also declined the source's estimates, since it was live by then.

**Cause:** [The earlier fix](bug-folder-import-lets-a-retry-overtake.md) held back only the ledger's copies of the keys. The controller's half gave its own in any case.

**Fix:** The controller's key goes with the ledger's, after the records. A folder with no ledger gives none, and says that outcomes wait for the ledger's folder, which holds the key too. Nothing in a folder says whether that one still exists, so the operator says when it does not, with `--ledger-lost`.

**Tests:** `TestNoOutcomeIsTakenForAFoldersTokensBeforeItsRecordsAreIn` and `TestAControllersKeyIsImportedIfItsLedgerNeverLearnedItOrIsLost`.

**Cost:** One new flag. Without it, outcomes for the tokens of a cluster whose ledger is lost stay `foreign`.

**A bug in that fix:** A tester, a model, found that the flag did nothing beside an empty `ledger/`. It now also counts when nothing of that folder can be read. The second test covers that.
