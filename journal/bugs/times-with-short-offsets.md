# Times with `+0000` were refused

**How it showed.** An import refused a time as Python's `%z` writes it, although filters took it. Flags also refused a space for the T.

**Cause.** There were three parsers. **Fix.** All use `memory.ParseInstant`. It cost nothing.

**Tests.** `TestTimesAreReadAsPythonAndSQLWriteThem`, and the command line's `--expires-at`.
