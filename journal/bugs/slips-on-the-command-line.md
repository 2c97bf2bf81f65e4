# Slips on the command line passed, and did harm

**Found by** a tester who followed the manual as a new user would, and a tester of backups.

**How it showed.** `policy set --max-ttl 7` ended memories after seven seconds. A misspelt policy "is deleted". `-o=ana` named the owner `=ana`. An empty key or certificate meant none.

**Cause.** A bare number was seconds. The cluster calls an absent policy deleted, so that callers can poll. The parser takes all after a short flag as its value, and an empty variable counted as unset.

**Fix.** A length of time needs a unit, and `policy set` shows it. `policy delete` looks for the policy first. No value may be joined to a short flag. A flag or variable that names a key, a certificate, a place or an owner may not be empty, in Python and TypeScript too.

**Cost.** Scripts with those forms must change. A repeated `policy delete` gets `not_found` once the first is done.

**Test.** `TestASlipInAPolicyIsRefused`, `TestAShortFlagStandsApartFromItsValue` and `empty_test.go` in `cmd/lethe`, and `test_settings.py`.
