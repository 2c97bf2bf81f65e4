# A line that was no known mistake was taken for an owner

**Found by** a tester of public bug reports, and a tester who followed the manual as a new user would.

**How it showed.** Aligned columns, and two joined files from Windows, gave "Erased 3 owners" and exit code 0. The owners kept their memories.

**Cause.** The reader refused a list of known forms, and took all else.

**Fix.** It takes only a plain id, a name in double quotes, or `{"owner": NAME}`. It also refuses a bare name that has twice the length or the stem of its neighbours. The command writes its own lists through the reader, and falls back to JSON if they would not be read back.

**Tried first.** On paper, failing a list whose owners are all `empty`. A short list of users who never saved anything is just that, and so is the list that a failure leaves.

**Cost.** A name with a space needs quotes. A plain id that is merely wrong, as in its case or its leading zeros, still shows only as `empty`, with a warning.

**Test.** `owners_test.go` in `internal/cli/transfer`.
