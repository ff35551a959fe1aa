# A Python scan whose first page came in a pipeline changes servers, and returns part of a set

**Found by:** A tester, which is a model, trying [the fix for plain scans](bug-pythons-shared-scan-changes-server.md).

**How it showed:** With no fault. Baseline's client was on a primary, and the plans' on a replica. A shielded fill got `SCARD` and its first `SSCAN` page in one pipeline, and later pages by `sscan`. In two runs, 345 and 362 of 1,800 replies saw part of 400 members, with no error.

**Cause:** `Scans` wraps only `execute_command`, so it never notes a pipeline's cursors. An unknown cursor goes to baseline's client once baseline waits. By reading, the reverse order fails too, and two scans at once of one key overwrite each other's entry when their cursors are equal.

**Tried:** No fix, for lack of time. Sending every unknown cursor to the plans' client was rejected by reading, since that splits a scan which baseline began. A fix must note a pipeline's cursors, and route a pipeline by them.

**Test:** `test_a_scan_stays_on_the_server_that_gave_its_first_page_in_a_pipeline` is expected to fail.

**Since then:** [the handle decides](../the-handle-decides.md), which removed the cause.
