# An import that replaced the configuration could lose a guardrail's withdrawal

**Found by:** A tester, which is a model, as `import-with-replace-lifts-guardrail`.

**How it showed:** The target had the same plan and version with no guardrail. In 3 of 9 imports with `--config=replace` over a slow link, the withdrawal was gone afterwards, and the plan served 64 to 87% of its segment.

**Cause:** Withdrawals go before the configuration. In between, the leader took the target's old file for one from which the operator had removed the guardrail.

**Fix:** All that plans have learned is sent again once the configuration is in force, the withdrawals too. An import that is cut short in between sends them under the new configuration when it is repeated.

**Test:** `TestTheConfigurationThatAnImportReplacesLiftsNoneOfItsWithdrawals`.

**Left:** Until the import has ended, such a target can go on serving the plan, as it did before.
