# A repeated flag kept only its last value

**How it showed.** `lethe erase -o ana -o bo --all` printed "Erased" and exited with 0. Ana kept everything.

**Cause.** The flag parser overwrites a value without a word.

**Fix.** One hook on the root command refuses a second value for any flag that is not a switch, a list or a map.

**Cost.** A script that overrides a flag by repeating it now gets exit code 2. The test harness did just that to its nodes, and now drops the
earlier flag with `dev.Overridden`. That cannot be done for gateways, where `lethe dev` repeats `--langgraph-owner` to make a list.

**Test.** `TestAFlagThatTakesOneValueIsGivenOnce`, in `cmd/lethe`.
