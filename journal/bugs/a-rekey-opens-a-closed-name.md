# A re-key of owners opens closed names

**Found by** a reader of the manual, where it stood as a limit.

**How it shows.** After a re-key from `old:{id}` to `new:{id}`, a late put for the erased `new:bo` is saved among the memories of `old:bo`.

**Cause.** The check looks only at rows, and a closing has none.

**Open.** A closed name that an owner with rows would get can be a collision. A closing has no name, so the others cannot be found.

**Test.** `test_a_rekey_opens_no_closed_name` is expected to fail.
