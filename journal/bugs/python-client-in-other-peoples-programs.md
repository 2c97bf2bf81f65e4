# Four ways in which a program's other parts broke the Python client

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Another client saved an integer of 4,301 digits, and every read that held it failed and blamed a proxy. | Python's limit on converting digits | Such a number comes back as a `Decimal`. | `test_an_integer_too_long_for_python_comes_back_as_a_decimal` |
| On a loop that was blocked for 200 ms in each turn, every read failed. | A read through aiohttp takes four turns, and a reply is valid for 750 ms. | After two lapses the request goes on a thread, which the task looks at in each turn. | `test_a_read_returns_on_a_loop_that_other_work_blocks` |
| Leaving `async with store` gave other tasks `Session is closed`. | The loop's pool closed under its calls. | It waits for the calls that have begun. | `test_leaving_the_store_fails_no_other_tasks_call` |
| `await store.setup()` raised `TypeError`. | It returned `None`. | It returns something that may be awaited. | The same |

**Cost.** A read that has lapsed twice keeps its loop turning for up to 750 ms. Leaving the block can take as long as the slowest call.

**Not taken.** An `int` of any length: its conversion is quadratic, and a value may have a million digits. `asyncio.to_thread`: it takes
a second turn to wake the task, and wakes it through a pipe that forked children share.
