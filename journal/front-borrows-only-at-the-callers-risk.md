# A request takes a used connection only if it would directly

Borrowing was [later removed](bugs/bug-caller-gets-anothers-answer.md), since it gave callers each other's answers.

## The problem

A backend may close an idle connection just as a request is sent on it. The sender cannot tell whether the request ran. The front has got this wrong in both ways:

- It [sent such a request again](front-ends-http1.md), so a POST could run twice.
- It then [stopped doing so](front-repeats-nothing.md), but still lent idle connections to any caller. A caller on a new connection takes no such risk directly, and Go, aiohttp and requests do not retry there.

A reviewer and a tester, both models, showed the second with reloads, and with gunicorn, which closes an expired connection late.

## Options

| Option | Outcome |
|---|---|
| Send again after a close on a borrowed connection | Not built. A request that kills its worker runs twice. |
| Send again only if TCP shows that no byte arrived | Not built. A request that arrived and was not read would still fail. |
| Never share, and never close | Built earlier. Pools that holds have grown take all the backend's workers. |
| Never share, and close an idle connection for each dial | Not built. Under holds nearly every request would dial, [which has broken p99](bugs/bug-slow-setup-reconnect-storm.md). |
| Bar only a caller's first request from borrowing | Not enough. After a reload or a pause, a direct caller would also have dialled. |
| **Borrow only where the caller's direct connection would still be open** | Chosen. |

## The rule

The front sends nothing twice, and puts a request on a used connection only if it would have been on one directly. A close under it then reaches the caller as it would have, so the rule does not depend on how callers retry.

A direct connection would still be open if it has had an answer, under a second ago, and the backend has closed nothing since. The borrowed one must also have been idle for under a second.
Any other request dials, and its new connection replaces an idle one, so the backend has no more connections than before.

**Wrong guess.** At first a caller could borrow after the backend had ended its last connection with an answer. The seeded comparison with direct callers led to this.

## What remains

- The rule needs the backend to close idle connections all together, right behind an answer, or after a timeout that is stated or is at least a second.
  At first an unstated timeout had to be whole seconds, and a hold could carry a request past one of 1.2 s (`TestAHoldFailsNoRequestAtATimeoutThatIsNotWholeSeconds`). Now a connection that a hold has aged is used only in its first second, which costs one dial after such a pause.
  Some least timeout must be assumed. For any age at which the front would reuse a connection after a hold, a backend can have just that timeout, and nothing shows it before the first failure. To reuse none is to dial for nearly every request, which broke p99.
- If a reload falls between a dial and its accept, and the front has no other connection, it goes unseen. A second reload within a second could then fail a request that would have dialled. The comparison's first backend made every crossing reload fall there, and 5 of its 600 requests differed. It now ends a new connection after one answer, as a graceful reload does.
  No design sees that first reload, since the front gets the same bytes as if there had been none. Its callers fare just as direct ones do when the reload comes a moment sooner (`TestAReloadBetweenADialAndItsAcceptCountsAsOneBeforeTheDial`).
- A backend that closes behind every answer without saying so fails a direct caller's second request, and can fail a later one through the front. The old text of `TestABackendsCloseDuringAHoldFailsNoRequest` passed only because of the second try. `TestACloseRightBehindEachAnswerFailsNoMoreThanDirectly` has its timing, and the direct caller.

The cost is a dial for each new caller's connection, as directly, and one for a caller that has lost its own backend connection and then paused for a second.

## Results

Cells are failed requests. The runs before the change are the reviewer's and the tester's, and were not alternated with these.

| Load | Direct | Before | Now |
|---|---|---|---|
| Go's clients, with idle connections closed every 50 ms | 0 of 16,392 | 18, 15 and 7 of about 15,000 | 0 of 15,684 |
| Bursts of httpx, 2 to 2.6 s apart, to gunicorn | 0 of 1,200 | 22 of 2,816 | 0 of 1,344 |
| A dial for each call, with nginx reloaded up to five times a second | 0 of 51,305 | 12 of 38,987 | 0 of 31,414 |
| Kept connections, in the same run | 5 of 5,256 | | 0 of 4,879 |
| aiohttp, three POSTs on each connection, with the same reloads | 22 of 14,289 | | 1 of 10,008 |
| requests, likewise | 2 of 9,630 | | 0 of 6,753 |

`TestThroughReloadsNoRequestFailsOrRunsTwiceUnlessItDoesDirectly` compares each request of a seeded script with the same one sent directly.
