# `delete_for_runs` erased nothing of a run whose id was a UUID

**How it showed.** A tester of the clients and connectors suspected it, and a test confirmed it: the call succeeded and left every record.

**Cause.** The saver took the id from a checkpoint's metadata, where LangGraph keeps only text and numbers, and never the config's own `run_id`.

**Fix.** The records' tag also comes from the config. The metadata stays as other savers have it. Runs that were saved before have no tag.

**Test.** `test_a_run_is_deleted_by_its_uuid` in `sdk/python/tests/test_saver_deletes.py`.
