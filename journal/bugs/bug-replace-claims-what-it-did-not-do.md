# `ebb members replace` claimed a replacement that never happened

**Found by:** A tester, which is a model.

**How it showed:** After d had replaced c, `replace c a` printed "a replaces c" and exited 0.

**Cause:** Any former member with any present one was taken for a repeated command.

**Fix:** A seat records whose it was. Only that pair is a repeat.

**Cost:** Repeating a replacement that 0.4 made is now refused.

**Tests:** `TestAFormerMemberIsNotSaidToBeReplacedByAnother`.
