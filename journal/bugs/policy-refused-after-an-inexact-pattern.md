# A namespace in use took no policy after a re-key with an inexact pattern

**How it showed.** After `threads/{t}` with key `{id}` went to `threads` with key `{t}:{id}`, a policy on `threads/facts` got `conflict` for good, though
memories lived right there and no narrower namespace had them. So did one after `acme:{o}`'s `threads` went to `threads/{o}`. The oracle counted refused policies,
but never asked whether their namespace was in use. Asked, it found such a refusal in 18 of 1,200 histories, and in 70 of 1,200 with odder patterns.

**Cause.** A namespace is proved live by the generic name of an area. An area holds only prefixes, so that name does not fit `{t}:{id}`. Nor could the namespace
be proved retired, since such a step was taken to fill all of its area, whatever was live before it.

**Fix.** `inexactArrivals` asks what was live at the step's source, as exact steps do. If nothing was, nothing arrives. Otherwise it maps one such name forward as a witness.
The same histories with odder patterns then had 3 such refusals, and 2,000 of the others had 1.

**Cost.** One more question for each inexact step of a proof. It changes what a policy of store version 4 covers, which no release has had.

**What failed.** The witness alone left 34 of the 70: most were retired for some owners, and needed the source. The odder patterns first seemed to show erases and policies
that missed records. That was the oracle: its search for live names tried only keys that end in `k`, all of which those re-keys had moved.

**Tests.** `TestANamespaceThatAnInexactPatternFillsTakesAPolicy`, and the oracle's limit on such refusals. What is still refused is in `policy-proved-for-typical-owners.md`.
