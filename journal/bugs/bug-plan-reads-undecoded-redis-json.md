# A Python plan got raw bytes where baseline got values

**Found by:** A tester, which is a model.

**How it showed:** 100 of 100 enhanced feeds were the character codes of a JSON list.

**Cause:** `json()` and `set_response_callback` add decoders only to the client that the user holds. Modules also make their pipelines straight from its pool.

**Fix:** Both clients have one table of decoders. The pipelines of `json()`, `ts()` and `ft()` are reads on the plans' connections. A pipeline that was made outside a plan fails one that sends it.

**Rejected, by reasoning:** One client whose pool chooses by the caller. A cluster's client drops its connections after an error, so a plan's error would drop baseline's.

**Tests:** `test_a_plan_sends_and_gets_what_baseline_does` (seeded), `test_a_modules_pipeline_is_a_read_on_the_plans_connection`, `test_a_plan_cannot_send_baselines_pipeline`.
