# A prefix of owners reached another tenant

**Found by** a tester of re-keys and erases, for `lethe erase`. For keys it stood in the manual as a limit.

**How it showed.** A key for the prefix `acme` read and erased `acme2:bo`. `lethe erase --owner-prefix` refused `acme`, but took a prefix that ends in a vowel sign or an accent, and erased a tenant with a longer name.

**Cause.** Keys had no check. The command took all but letters and digits for a separator.

**Fix.** `memory.IsSeparator` lists what is one: punctuation, symbols, spaces and control characters. Both go by `CheckTenantPrefix`. The leader checks a new key before the log, so earlier entries and restored keys apply as they did.

**Cost.** A prefix of fixed width, such as a UUID, needs a separator too. Keys that exist keep their reach until they are revoked.

**Tests.** `TestATenantsPrefixEndsWithASeparatorInAnyScript` and `TestANewKeysPrefixEndsWithASeparator`.
