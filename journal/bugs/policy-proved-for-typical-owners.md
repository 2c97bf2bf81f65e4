# A policy is proved only for typical owners (open)

**How it showed.** With owner selectors such as `u{o}` and `{o}1` in most re-keys, the oracle found 1 history of 8,000 in which an accepted policy missed a record.
Store version 3 accepts that history, and today's leader refuses its last re-key.

**Cause.** Where no proof holds for all owners at once, `VouchesForPolicy` tries one example owner for each selector. An owner whom two selectors fit is like none of those.
If the proof is undecided for that owner, the policy takes the namespace for live, as reads do, where it should have been refused.

**Why it is open.** More examples cannot close it, since a sealed owner's name cannot be held against another selector. Refusing whenever selectors may overlap would refuse
namespaces that are in use. A proof that splits into cases by each selector it meets should work, and has not been tried.

**Test.** `TestAPolicyIsProvedForAnOwnerWhomTwoRekeysSelect` is expected to fail.
