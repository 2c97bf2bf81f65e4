# A name without a twin misled erases and policies

**Since then.** Store version 5 fixed the rest by [the plain rule for names](../plain-names.md), which refuses a name in doubt. The tests pass.

**Found by** a tester of names, with a search of random histories. Version 3 does the same.

**How it showed.** Commit `app/v2` to `old`, roll back `chat` to `chat/v2`, and commit `chat/{k}` to `app/m:{k}`. `app/v2/v2` was then live, but an erase of `app/v2` destroyed `old`, and missed what was derived from `app/v2/v2`.
A policy on such a namespace ended the memories of the other. And after a rollback of `x` to `b`, with commits of `a` to `d` and `b` to `a`, a policy on `a` capped nothing.

**Cause.** A re-key leaves a new name without a twin alone, such as `chat/v2/v2` or the key `m:m:k`. The proof judges an area by one generic name, and so took those for retired with the rest.
In the last story the cause is that policies forget rollbacks.

**Fix.** Three refusals. The first two are the leader's alone, and the third is part of store version 4.

| Refused | If | Refused before and after, in 1,400 histories of the oracle |
|---|---|---|
| A re-key | It leads into a retired namespace from outside, whatever the proof thinks of its source. A repeat or an undoing still starts. | 496 of 5,557, and 626 of 5,687 |
| An erase of a namespace that seems retired | The commit that retired it has new names there, or a later one that is no undoing or repeat leads into it. | 1,359 and 1,524 of 27,426 by a retired name |
| A new policy on such a namespace | The same, if that commit was for all owners. Or the namespace is live only once rollbacks are forgotten. | 952 and 1,274 of 60,216. On a namespace in use, 5 and 14 of 48,507 |

The tester's search then gave 12 leads for erases and 10 for policies in about 360,000 histories. Before, it gave 101 and 62 in a third as many.

**Cost.** Those refusals. Most of the re-keys that were sampled had a retired source, and would have moved nothing. Two plausible ones are refused too: everyone's `notes` to `episodic` after some owners have gone on from there,
and `chat` to `talk` after `facts` was taken out of both. After `chat/facts` to `facts` and `chat` to `talk`, so is an erase of `talk/facts`, which never held anything.

**What failed.** To refuse the policy also where the commit selected owners. The oracle then found 28 of 7,318 policies on namespaces in use refused, which is over its limit, since other owners may still use the namespace.
To count an undoing as leading in: that refused a policy after an ordinary undoing.
A search of the owner's derived rows stopped the erase that missed one, but not the one that took too much.

**Left at first.** That policy for selected owners: `TestAPolicyCapsNoOtherNamespaceOfSelectedOwnersWhoHaveANameWithoutATwin` showed it. A policy that was already accepted keeps its meaning.

**Left at first for all owners.** A tester of the fix committed `a` to `a/v`, `a/{k}` to `a/v/m:{k}`, and `a/v/v/m:{k}` to `b/{k}`. The key `m:` keeps `a` live, but an erase of `a` or a policy on it ends what is in `b`.
The name was left by a step before the retiring one. To doubt every namespace that an earlier step had new names in made `TestNoEraseOrPolicyOverlooksANameThatAnEarlierRekeyLeftWithoutATwin` pass,
and refused the erases and policies of the docs' own histories. To doubt only after steps with a key's pattern still refused `notes` after an ordinary re-key of keys. So that test went on failing.

**Also left.** After a rollback of `a` to `a/v`, an erase takes `a/v` for retired, though `a/v/v` is live. It then reaches memories that have left. `TestAnEraseTakesNoOtherNamespaceThoughARollbackLeftNamesWithoutATwin` showed it.
To refuse every such erase was not tried: the release that was rolled back needs it, and `TestUsualHistoriesAreProvable` demands it.

**Tests.** `TestNoRekeyLeadsIntoARetiredNamespaceThoughItsSourceSeemsRetired`, `TestAnEraseOfANamespaceThatIsLiveByANameWithoutATwinTakesNoOther`, `TestAnEraseMissesNothingThatWasDerivedFromANameWithoutATwin`,
`TestAPolicyOnANamespaceThatIsLiveByANameWithoutATwinCapsNoOther` and `TestAPolicyCapsARetiredNamespaceThoughARekeyWithoutNamesLedIntoIt`.
