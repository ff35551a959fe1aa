# A shared scan went on at another server, and baseline got part of a set

**Found by:** A tester, which is a model. [Sending unrun reads again](bug-dead-replica-fails-shared-read.md) caused it, so no release has it. [The list of reads](bug-shared-read-keeps-lost-answer.md) widened it, since its author took "changes no data" for "can be sent anywhere".

**How it showed:** A detached fill read a set of 3,000 members with `SSCAN`, and the plans' replica was killed. It returned 2,282 to 2,675 of them, with no error.

**Cause:** The failed page was sent to baseline's server with the replica's cursor, which means another place there.

**Fix:** Where the two clients may use different servers, every page of a scan that may be detached goes to baseline's client. One that is surely detached is made in its plan's turn, and the plan is served. One whose timeout ends before the cutoff cannot be told from the plan's own, so it fails the plan. In the tester's script all 3,642 replies then saw the whole set, and 2,962 were enhanced.

**What failed:** Failing the plan for every such scan, after which that script served none. Then a handshake on baseline's new connection was taken for a derived client's command.

**Rejected, by reading:** Never sending a page again, which fails the requests that share it. Starting again from 0, which repeats members. Choosing the server by each page's timeout, which changes as the cutoff nears.

**Tests:** `TestADetachedScanKeepsToOneServer`, `TestADetachedScanOnARingIsServedFromBaselinesShard` and `TestAPlanMayScanWhereItsCursorCannotChangeServers`.

**Cost:** A detached scan then uses baseline's connections and server, and a plan's scan there can have no short timeout. Clients with one address are taken to reach one server, whatever their dialers do.
