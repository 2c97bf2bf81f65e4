# The examples differed from their frameworks' stores

**Seen.** A tester of the adapters saw the memory tool's `create` overwrite a file, and Pydantic AI's list lack a conversation that had no message yet.

**Cause.** The put had no condition. The list went by the threads' heads, which only an append writes.

**Fix.** `create` puts with `if_revision=0`, and no file may take a folder's name. The list reads the key `record`.

**Test.** The random calls of `test_example_stores.py`.
