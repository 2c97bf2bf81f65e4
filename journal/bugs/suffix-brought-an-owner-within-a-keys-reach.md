# A suffix brought an owner within a confined key's reach

**Found by** a tester of the fixes to re-keys.

**How it showed.** After `{id}` went to `{id}:main`, a key for the prefix `acme:` read the memories of the former `acme`.

**Cause.** The [leader's check](old-key-reached-a-names-next-holder.md) tried one name, in which the variable took the whole prefix.

**Fix.** It also tries each name in which the prefix ends inside the text after a variable.

**Test.** `TestNoRekeyBringsAnOwnerWithinAConfinedKeysReach`.
