# A rebuild lost to the history that it had given up

A tester, a model that had written none of the code, found these on real processes before 0.4 was released.

**The worst.** Node c was down while a and b were overridden. Later a and b froze, c was rebuilt, and it acknowledged records and confirmed a stop.
When a and b woke, c gave way: about 2,700 records stayed in its folder, and 2,000 jobs ran after the stop.
A generation was the number of forks, and c had not counted the ones that it missed.

No count can order two histories whose nodes never heard of each other, and the operator means the later order to stand. So a fork now has its time, and a
generation is at least that. A descendant still always outranks its ancestor, whatever the clocks say. Test: `TestARebuildOutranksOverridesThatItsNodeNeverHeardOf`.

| Also found | Fix |
|---|---|
| An import of a cluster whose controller had no `--ledgers` reported success with no records, and left its ledger running. | It is refused. |
| A retired cluster ran again under the 0.3 binary. | A node raises its folder's format before it logs the retirement. |
| A node of 0.3 could not copy from a leader of 0.4, so an upgrade could wait for ever. I had known this, and wrongly thought that a line in the changelog would do. | The leader sends such a node the files, as 0.3 did. |
| A rebuild on a node of 0.3 changed the cluster's id. | It is refused. |
| After an import, SDKs of 0.3 give users new hashes. | Not fixed. `docs/clusters.md` says to upgrade them first. |
| Callers took a removed member that still ran for the single node that it had left. | A removed node is not pinned. |
| Running relays refuse a group that is created again under its id, if it was ever overridden. | Not fixed: a founding that outranked the old history could displace a real group. The runbook says to restart them. |
