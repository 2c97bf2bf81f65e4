# The clients failed calls that could be served

**Who found it.** A tester of the clients, and one who held the code against public bug reports.

| How it showed | Cause and fix | Test |
|---|---|---|
| `import lethe` failed on a build of Python 3.12.1. | It lacks the name `CLOCK_BOOTTIME`. The package has the number too. | `test_a_build_without_the_name_of_the_boot_clock_can_import` |
| After a gateway's machine restarted, blocking calls failed for 25 s. | Each try took the next dead connection. One failure now closes all idle ones, at the cost of dialling again. | `test_a_failed_connection_takes_the_idle_ones_with_it` |
| One silent address of a name stopped the blocking client. | It got all the time. The addresses now share it. | `test_a_silent_address_leaves_time_for_the_next` |
| With eager tasks, every asyncio call raised `AssertionError`. | Some releases of Python fail in their race of addresses. A loop with its own task factory now tries them in turn. | `test_a_loop_with_its_own_tasks_races_no_addresses` |
| After that fix, one silent address stopped every call on such a loop, as a tester of the fix found. | The first address got all the time. They now share it, on uvloop too. | `test_a_loop_that_races_no_addresses_gets_past_a_silent_one` |
| After that one, such a loop could not dial an IP address while the app kept its threads busy, as the next tester found. | The address was looked up on those threads. It is now dialled at once. | `test_a_loop_that_races_no_addresses_looks_up_no_address` |
| A key at its rate sent calls back to a silent gateway. | Any refusal moved the client on. One that would be alike everywhere no longer does. | `test_a_keys_rate_sends_no_call_to_another_gateway`, and its twin in TypeScript |
| In Go, a joined get of a live record failed with another get's `unavailable`, while the backup target was away. | The refusal passed for each one's own. After a node's first such refusal they now go alone. | `TestJoinedReadsGoAloneAfterANodesRefusal` |
| A proxy's 408 ended a call. | It passed for a wrong address, and is now tried again. | `test_a_proxys_408_is_tried_again`, and the same twin |
