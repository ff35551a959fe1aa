# Outcomes that were saved during an import were never sent

**Found by:** A tester, which is a model.

**How it showed:** The next process never looked at the file, and none of 500 arrived.

**Cause:** A file's name had a hash of the address and the cluster's id, and an import changes both.

**Fix:** Every file in the folder is sent, including those of 0.4. A ledger defers a token that is not its own, so the file stays for the right one.

**Tests:** `test_what_a_process_leaves_is_sent_by_one_with_another_address_that_records_nothing`, `test_the_spool_files_of_0_4_are_sent_whole` and `testTheSpoolFileOf04IsSentWholeToAnotherAddressUntilItIsTaken`.
