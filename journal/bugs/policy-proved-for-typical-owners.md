# A policy was proved only for typical owners

**Since then.** Such a policy is still refused, as [the docs say](../../docs/reference/names.md#policies). From store version 5 `--current-names` sets it: `TestANamespaceThatIsInDoubtForSomeOwnersTakesAPolicyByCurrentNames`.

**How it showed.** After `acme:{o}`'s `a` went to `a/b` and on to `b`, and `{o}-eu`'s `b/b` to `a`, a policy on `a/b` was accepted and left the moved records of `acme:ana-eu` uncapped.
And a policy on a namespace in use got `conflict` for a doubt that concerned no record which could still live.

**Cause.** Where no proof held for all owners at once, the leader tried one example owner for each selector. An owner whom two selectors fit is like none of those. Nor is a sealed one
whom a selector fits too, or one whose name equals a label that it is put beside.

**Fix.** The proof splits into cases by each selector that it meets (`rekey/cases.go`), and by what a part of the name in a label may equal (`rekey/parts.go`). Every owner falls into one case.
A read whose own proof is undecided goes by that case. A step is no longer in doubt if a later one has checked that nothing is left of what it took out.

**Cost.** More refusals. In 1,500 of the oracle's histories with odd patterns, 10 of 50,386 policies on namespaces in use are refused, where 1 was. The cases of one namespace share a bound on work.

**What failed.** Leaving an owner's part in a label unknown refused 51 of 16,657. Giving up on those parts whenever any nearby pattern looked into a label refused 20 of 50,386.

**Left at first.** A namespace can be in use for most owners and in doubt for some, and then takes no policy. There are two causes. An owner's part may be moved on into a key, where no list of cases is complete.
Or the namespace is live only by names that a nesting re-key left alone, as `a/b/b` after `a` went to `a/b`. Reads and puts work there, while the oracle calls them retired. Taking them for live
would accept the policy and leave the moved records uncapped, which is the bug above. Taking them for retired would cap records that left a namespace which can be written to.

**Tests.** `TestAPolicyIsProvedForAnOwnerWhomTwoRekeysSelect`, `TestAPolicyIsProvedForOwnersWhomNoExampleIsLike`, `TestANamespaceInUseTakesAPolicyAfterAnyRekeys`. The oracle has a sixth kind of history,
with selectors that overlap; without the fix, 3 of its first 1,500 fail. `TestANamespaceInUseTakesAPolicyThoughItIsInDoubtForSomeOwners` showed it.
