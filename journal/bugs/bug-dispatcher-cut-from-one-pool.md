# A dispatcher that was cut off from one pool kept its clients (K39)

**Found by:** An earlier check by a model. It had been made a stated limit.

**How it showed:** A cell lost that pool's plans until the network healed, though other relays could reach it.

**Cause:** Clients were sent away only by a dispatcher that reached no gate at all. It cannot tell a cut from a stall of the pool.

**Fix:** It need not tell. Once orders have lacked a listed pool for 1 s, it says so and goes on serving. Clients take the first of three dispatchers that lacks nothing, and otherwise the first that serves in part.

**Rejected:** closing the dispatcher. In a true stall all would close, and clients would search every relay, or settle on one with no lease. Nor does one shard count, since single hosts stall all the time.

**Tests:** `TestClientsHearOfAPoolThatOrdersNeedAndTheDispatcherCannotReach` in internal/dispatch, and `TestAClientLeavesADispatcherThatLacksAPoolOnlyForABetterOne` in internal/client/place.

**Cost:** While a whole reserved pool is stalled, a cell's clients move up to three times and hold three connections. Older clients stay as they did.
