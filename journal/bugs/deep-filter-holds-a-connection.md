# A deep filter held a connection's reader

**How it showed.** A key that could only read sent eight lists, each with a filter of 190 levels and 1 MB. For the next minute every other
tenant's get through that gateway was `unavailable`. A filter with 256 conditions under a field name of 1 MB took a node past `--memory-mb`.

**Cause.** A node checks a filter on the connection's reader, and a gateway has one connection to each node. At each level the parser searched
all that lay below for an operator, and gjson scans a member to find the next one, so the cost was depth × depth × size. Each nested
condition also got its own copy of the path.

**Fix.** One pass notes where each list and object ends, and whether it holds an operator. The parser and the canonical form of literals
step through that outline. The names on the way to a nested condition may come to 1,024 bytes.

**Not done.** Removing only the search at each level leaves depth × size, in gjson's own scans. A tree of parsed values is linear too, but a
`gjson.Result` takes 80 bytes, and 1 MB of `[0,0,…]` has half a million of them.

**Cost.** Eight bytes for each byte of a filter while it is parsed, and likewise of a list or object that is compared with a literal. A longer
nested path is refused with `too_large`; written as one name with dots, it still works. Filters in old log entries parse as before.

**Tests.** `TestAFiltersDepthAddsNoPassesOverIt` and `TestConditionsDoNotEachCopyALongPath`, in `internal/store/search`, count allocated bytes.
Before the fix, 200 kB at 190 levels took 157 MB, against 2.7 MB at 2 levels.
