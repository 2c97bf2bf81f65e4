# The packages of versions 1 to 4 passed the store floor

**How it showed.** A tester of mixed versions ran the Python and TypeScript packages of versions 2 to 4 against floor 7. All were served, and version 4's `LetheStore` brought back an erased memory.
A tester of the known issues showed two more: version 6's TypeScript package passed behind a proxy that adds `Accept-Encoding`, and version 6's `lethe mcp` closed the owner whom it meant to clear.

**Cause.** The gateway knew an old package by two headers that came with version 5, and by the lack of some that proxies add. Its test used copied headers. No binary said which version it was.

**Fix.** Every release has sent `Lethe-Process` and a bare content type. With those, and no store version, a caller counts as an old package if its user agent is missing, or is that of urllib3 or aiohttp.
A proxy may set the user agent, so the name that every package gives its process by default, `program@host:pid`, counts too.

An old `forget_all_memories` has the same body as the `lethe erase --all` of version 7's first release, which must go on closing. But `lethe mcp` has dated its writes since version 3 and no other command does, and before version 5 no command sent a timeout.
Such an erase without `close` counts as version 6 too. That binary's other tools send just what version 7's do, and are served. From now on the binary sends its store version, so that the next floor fences it.

**Not chosen.** To close only on `"close": true` would have stopped the released packages from closing, in silence.

**Cost.** A program of its own that sends `Lethe-Process` needs a user agent of its own, and a name of another form.

**Fix in version 8.** A recording server got the same bytes from the `lethe mcp` of versions 6 and 7 for a get, a list and a search, apart from the timeout, so floor 7 must serve both.
Every binary has named its process `lethe-cli@host`. Without a store version that counts as version 7, so floor 8 refuses its reads and writes.

**Left open.** Behind such a proxy, an old package with a `process` name sends only what the manual tells any program to send. To refuse the one is to refuse the other.
That was tried: `d89eedfe` has floor 8 refuse every such caller, unless its content type has a charset. It closed the bug, but broke programs that follow the manual, and was taken back.

**Tests.** `test_the_store_floor_fences_just_the_older_packages`, `test_the_store_floor_fences_every_older_binary` and `test_no_released_mcp_closes_its_owner` run each release from the history. The asynchronous clients of versions 1 to 4 need aiohttp, and were run once by hand. `TestAnOldPackageIsKnownByItsHeaders` has their user agent.
`test_a_proxy_that_sets_the_user_agent_hides_no_old_package` has the proxy. `test_such_a_proxy_hides_no_old_package_that_was_given_a_process_name` shows what is left, and is expected to fail.
