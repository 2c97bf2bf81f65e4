# A slow list by key was never served beside a writer

**Who found it.** A tester of re-keys, threads and search.

**How it showed.** A list with `order` took 0.5 s, and one of its records was rewritten ten times a second. It got `unavailable` at its timeout.

**Cause.** A slow page is fetched after its scan. Once a record had changed, only this kind of page began its whole scan again, and met the same writer.

**Fix.** It has a shortlist, as a search has. The second try looks at the first one's hits and at the writes since. That is enough unless its last hit now comes after the first one's last.
A released node would refuse that cursor, so it needs store floor 6.

**Tests.** `test_a_slow_list_by_key_is_served_beside_a_writer`, `TestASlowPageByKeyIsFoundAgainWithoutItsScan`, `TestAPageByKeyThatIsFoundAgainEqualsAFreshOne`.
