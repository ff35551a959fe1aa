# A new caller followed a stranger that held as many of its addresses as its own group

**Found by:** A tester, which is a model. It was what [bug-retired-address-takes-records](bug-retired-address-takes-records.md) left.

**How it showed:** With flags `a,b`, where `a` was retired and is now another cluster's pilot, the first to answer was followed. And a command that was given only `--role ledger` nodes believed the first of them.

**Cause:** Only present seats counted. But flags name addresses that their own group held at some time, and its roster remembers those.

**Fix:** A node also names its group's vacant and former seats. So the caller's own group accounts for all of its flags, and a stranger only for what it has taken over. A caller asks all of its addresses once before it trusts a group that does not account for them all.
Given no controller, a ledger command takes the word of the server whose ledger has the most of its addresses.

**Tests:** `TestAStrangerThatSpeaksFirstAndHoldsAsManyAddressesIsLeft` in internal/wire/roster, which was expected to fail, and now gives each group its former seats. `TestACommandThatIsGivenNoControllerGoesByMostOfItsAddresses` in internal/ops/server.

**Cost:** if the flags name a silent address that the group does not remember, a caller's first call waits for it once: 0.4 s for a command, and 1 s for the ledger.

**No fix is possible** while the caller's own group is down or out of reach. A caller that is meant for the other cluster, with dead addresses in its flags, hears exactly the same, and must work. `TestAStrangerIsLeftWhileTheCallersOwnGroupIsDown` is expected to fail.

**Left:** a tie stays if the seat was retired under 48a21cb, which kept no former seats, or if the flags use other names than the seats. `ebb stop` that is given only ledger nodes goes to the first one's controllers.
Having those nodes vouch for a controller group was rejected on paper: a stale one would outvote the real controller.

**Not a bug:** two other clusters at a silent group's seats reset each other's 10 s, so a running caller follows neither. To time each apart would follow one of two, of which one at least is a stranger. `TestTwoGroupsAtTheSeatsOfASilentOneKeepEachOtherOut` now holds it to that.
