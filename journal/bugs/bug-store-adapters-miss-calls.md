# The store adapters missed three kinds of call

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A plan's Redis subscription was not limited, and its errors did not fail the plan. | go-redis runs no command hook for one. | It does run the dial hook, and only a subscription dials with its caller's context. The hook refuses it, which fails the plan. | `TestASubscriptionFailsThePlanAndIsNotMade`, `TestAFailedSubscriptionFailsThePlan` |
| A command was sent after its plan had ended, if its connection was in a handshake. | go-redis does not look at the context between the two. | The plans' client looks at it in `OnConnect`, the handshake's last step. That connection is then closed. | `TestAReadThatIsAbandonedInAHandshakeIsNeverSent` |
| A detached read outlasted its own timeout. | The adapters hid every deadline, to keep connections usable after a cutoff. | They hide only the plan's own deadline. | `TestADetachedReadEndsWithItsOwnContext`, `TestADetachedReadEndsAtItsOwnTimeout` |

**What no hook can see.** go-redis calls nothing of ours when a plan uses a subscription that is already open, or subscribes on a client that has been closed. `Subscribe` returns a concrete type, so a wrapper could not see the first either.
The old test closed the client to provoke an error. Its replacements use a live server and a dead one, and also require that no subscription is made.

**Rejected, by reasoning.** Returning to the caller at once while a Redis read finishes in the background would let go-redis write to a command that its caller is reading.
