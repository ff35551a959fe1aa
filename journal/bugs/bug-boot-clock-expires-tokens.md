# A clock that was wrong at the start got outcomes refused for good

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** A controller that started 30 days behind, or a ledger node that started 30 days ahead, had every outcome refused as `past_horizon` after NTP had set it.

**Cause:** Both read the wall clock once, and then added monotonic time.

**Fix:** One process cannot tell a wrong step from the step that corrects a wrong start, so each errs to the side that loses nothing. The ledger refuses a token only if both of its clocks call it too old. The controller dates tokens by the wall clock, unless that is over a day behind its first reckoning.

**Test:** `TestAWrongClockExpiresNothingOnceItIsRightOrIfItWasRight` in internal/value/ledger, and `TestTokensFollowAClockThatIsPutRightAndNoStepFarBack` in internal/control/controller.

**A start over a day ahead** at first went on dating tokens ahead. Relays now send their own first reckoning, which no step moves, and the leader follows its wall clock after 3 s in which most of them agree with it (`TestAStepFarBackIsFollowedOnlyIfMostRelaysBearItOut`).

**No fix is possible** where half of the relays or more started with the same wrong clock, as on one machine. Every input is then the same as after a wrong step back, and following that would lose outcomes. Tokens stay dated ahead until a restart, and their outcomes are recorded.
Tokens issued while a clock is still a week behind are refused.

**In 0.4** the controller has another witness, and the test passes: it follows a step far back once the kernel has called the clock synchronized for ten minutes. That was tested with a stand-in for the kernel only.
A clock that is set by hand still needs a restart. Nothing then tells a right step from a wrong one, and following a wrong one loses outcomes.
