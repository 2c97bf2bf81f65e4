# The packages of versions 1 to 4 passed the store floor

**How it showed.** A tester of mixed versions ran the Python and TypeScript packages of versions 2 to 4 against floor 7. All were served, and version 4's `LetheStore` brought back an erased memory.
A tester of the known issues showed two more: version 6's TypeScript package passed behind a proxy that adds `Accept-Encoding`, and version 6's `lethe mcp` closed the owner whom it meant to clear.

**Cause.** The gateway knew an old package by two headers that came with version 5, and by the lack of some that proxies add. Its test used copied headers. No binary said which version it was.

**Fix.** Every release has sent `Lethe-Process` and a bare content type. With those, and no store version, a caller counts as an old package if its user agent is missing, or is that of urllib3 or aiohttp.
A proxy may set the user agent, so the name that every package gives its process by default, `program@host:pid`, counts too.

An old `forget_all_memories` has the same body as the `lethe erase --all` of version 7's first release, which must go on closing. But `lethe mcp` has dated its writes since version 3 and no other command does, and before version 5 no command sent a timeout.
Such an erase without `close` counts as version 6 too. That binary's other tools send just what version 7's do, and are served. From now on the binary sends its store version, so that the next floor fences it.

**Not chosen.** To close only on `"close": true` would have stopped the released packages from closing, in silence.

**What floor 7 could not do.** Behind such a proxy, an old package with a `process` name sends only what the manual of `8f6e57b7` tells any program to send.
Likewise, a recording server got the same bytes from the `lethe mcp` of versions 6 and 7 for a get, a list and a search, apart from the timeout. Version 7's must be served at floor 7.

**Fix in version 8.** Any caller of `/v1/` with `Lethe-Process`, a bare content type and no store version counts as version 7. So it holds up the raise to 8 under its name, and is refused after it. Until that raise both are still served.

**Cost.** A program of its own that sends `Lethe-Process` must add `; charset=utf-8` to its content type, which every gateway has taken. To demand a store version of it would have fenced it again at each raise.

**Tests.** `test_the_store_floor_fences_just_the_older_packages`, `test_the_store_floor_fences_every_older_binary` and `test_no_released_mcp_closes_its_owner` run each release from the history. The asynchronous clients of versions 1 to 4 need aiohttp, and were run once by hand. `TestAnOldPackageIsKnownByItsHeaders` has their user agent.
`test_a_proxy_that_sets_the_user_agent_hides_no_old_package` and `test_such_a_proxy_hides_no_old_package_that_was_given_a_process_name` have the proxy.
