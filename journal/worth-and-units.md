# Plans whose outcomes have different units

**Problem.** A second team's hints were 60 times the first's, for the same value in other units. It took the first from 93% coverage to 1%.

Declared services each have their own market and [a part of each pool](../docs/services.md). That left two gaps.

**A team may add a plan and declare nothing.** Only the last of these options was built.

| Option | Verdict |
|---|---|
| Divide each plan's values by their mean | It erases real differences between plans that one request can choose from. |
| A lower price for the weaker team | Older SDKs know one price. And the dispatcher serves the higher value first, so it would refuse that team's work all the same. |
| **Multiply the weaker team's values** | It needs nothing of clients or dispatchers. |

A team is a set of plans that requests offer together. The solver treats its multiplier as one more price, and raises it until the team has 95% of an equal part of some scarce resource, or of what it would take for free.
At 100% every team could be owed something at once, and all the multipliers would rise without end. With hints 60 times or a millionth of the other's, each team gets 43% to 57% (`TestLargerUnitsStarveNoOtherTeam`).
The cost is that one team with two endpoints and separate plans is split equally too, until it states `worth`.

**Services meet in the dispatcher's queue**, which is ordered by value for each millisecond. So with several services, each one's terms are sent in a unit in which its usual work is worth 1.
