# A few failures in each burst freed a plan that made most of it fail

**Found by** a tester, which is a model, checking [the guard for failed baselines](bug-failed-baselines-are-no-harm.md).

**How it showed.** 4% of each burst fail without Ebb. The cuts cured the rest, were lifted, and 64% of every later burst failed.

**Cause.** Once short spells had come back after three cuts, no short spell brought a cut, whatever its size.

**Fix.** Patience covers only spells that are not clearly worse than those that earned it.

**Result.** In two runs of the tester's script, most bursts lost 5 to 13%. Two of 19 later ones in each lost about 30%, as the plan came back.

**Test.** `TestPatienceIsOnlyForSpellsLikeThoseThatEarnedIt`, where a fifth of a spell fails anyway: 35% fail, against 99%.
