# A shared Python scan keeps the plans' error at its first page

**Found by:** A tester, which is a model, in two forms. [The second fix of scans](bug-pythons-shared-scan-changes-server.md) brought both back.

**How it showed:** A plan began a shielded scan of one page, and baseline joined it later.

- With one server, no fault and a pool of four, 3 and 1 requests failed with `MaxConnectionsError` in two runs of 35 s.
- With the plans on a replica that was killed, 9 and 22 of 1,800 failed with its `ConnectionError`.

**Cause:** With one server, `_command_again` sends no page again, though every cursor is good on baseline's client. With two, a first page is sent again only if baseline is waiting at that instant, and a refused connection fails sooner.

**Tried:** The first fix of scans sent every shared first page again, and the later pages then filled baseline's pool. Taking `Ration.borrowing` for each page should avoid that, but there was no time to try it under load. It would replace `test_a_scan_that_baseline_has_not_joined_takes_none_of_its_connections`, which demands today's error, with a test of one connection at a time.

**Tests:** `test_a_shared_scan_of_one_server_is_answered_though_the_plans_pool_is_full` and `test_a_shared_scans_first_page_is_answered_though_the_plans_server_is_dead` are expected to fail.

**Since then:** [the handle decides](../the-handle-decides.md), which removed the cause.
