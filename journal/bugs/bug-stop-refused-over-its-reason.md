# A stop was refused over its reason, and a file over its `%YAML` line

**Found by:** A tester, which is a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `ebb stop` with a `--reason` over 1,024 bytes stopped nothing | Every change had the same check | A stop's who and why are cut to fit, and bytes that are not UTF-8 are replaced | `TestAStopIsNeverRefusedOverWhoOrWhy` in internal/control/controller |
| `%YAML 1.2` was called a second document | The library gives a directive a document of its own | Directives before the first document are skipped | `TestOneDocumentMayHaveItsMarkers` in internal/ops/config |
