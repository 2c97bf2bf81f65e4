# The audit trail showed a tenant's key like one to all owners

**How it showed.** A tester who worked as an operator found neither the rate nor the confinement in the entry of `keys/create`.

**Cause.** The entry kept only the name and the roles, so as to hold no owner's name.

**Fix.** From store floor 6 it has the rate, and a placeholder for the owner or the prefix.

**Test.** `TestTheTrailShowsAKeysRateAndThatItIsConfined`.
