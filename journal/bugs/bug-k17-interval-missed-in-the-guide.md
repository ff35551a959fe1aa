# One run of the Python guide missed its truth (K17)

**Found by** a model, running the guide. It gave 0.104 (0.050 to 0.159) for a true 0.213, since its 55 held-out requests scored 0.867 against 0.779.

**Cause.** None was found, and the miss has not come again, so there is no test that shows it.

**What was ruled out.**

- The coin. It comes from a fresh random number for each request (`internal/client/do.go`), so nothing about a form can lean it.
- The front. A tester found no cause in 91,779 requests through it.

**What may have helped it.** That interval took its width from the held-out arm alone. Scores near their ceiling vary less, so a lucky arm also looked quiet.
A small arm is now [no quieter than the other](bug-harmful-plan-shown-as-sure-gain.md), and has [room for its tail](bug-skewed-outcomes-miss.md). The run's records are gone, so it could not be read again.

The audit's 2.002 to 2.052 for a true 2 is no bug: one of three 95% intervals misses in one run of seven.
