# Names: live, retired by one re-key, or refused

## The problem

Store version 4 worked out what a namespace meant while it applied an erase or a policy, from example names (the *census*). The census was sometimes wrong, so
a leader first tried to prove its answer, and refused what it could not prove. Each hole in that proof had been patched by another case. Four were left, all from one cause:
a re-key leaves alone a new name that has no twin, as `a/v/v` when `a` goes to `a/v`. The proof took such a namespace for retired, and an erase of it
followed its former memories elsewhere and destroyed them. Four more tests showed false refusals.

Since the census was part of applying, no mistake in it could ever be mended: the leader could only refuse.

## Options

| Option | Outcome |
|---|---|
| Teach the proof about names without a twin | Tried in version 4 (`mayKeepTwinless`). It closed one story and left three. |
| Decide liveness exactly | Patterns with text after variables make that a problem of word equations. Not tried. |
| Refuse every erase by a retired name | Simple, but an old release's erase must still reach its memories. |
| **Answer only where one real name or one pattern shows it, and log the answer** | Chosen. `rekey/meaning.go` is the whole rule. |

## What each part gains

Measured by `go test ./internal/store/shard -run TestErasesAndPoliciesMeanWhatTheDocsSay -v`, which plays 100 random histories of each kind on a real shard. No answer was wrong.

| Histories | Erases by a live name, refused | By a retired name | Policies |
|---|---|---|---|
| Floor 5 | 4 of 3,668 | 129 of 1,626 | 42 of 4,056 |
| Floor 4 | 23 of 3,853 | 145 of 2,207 | 32 of 4,128 |
| Floor 5, odd patterns | 17 of 4,686 | 205 of 2,473 | 97 of 4,140 |
| Floor 5, re-keys that version 2 accepted | 38 of 4,045 | 324 of 2,194 | 109 of 4,812 |
| Floor 5, selectors that overlap | 32 of 4,345 | 136 of 934 | 468 of 4,368 |

The refused live names showed no memory, or were asked by a release that was rolled back, or waited for floor 5. Version 4 refused under 0.2% of policies on a namespace in use;
the rule refuses up to 0.7%, and 5.6% where selectors overlap. That is its price.

With `-oracle-first 3000 -oracle-seeds 600`, no answer was wrong in 4,800 further histories. The test's bound on those policies had been raised to 1% and 7%, and odd patterns failed even that.
Nearly all the refusals had one of three causes, which the docs now state. The oracle works those out from the patterns by itself, holds all other policies to the first bound of 0.2%, and checks
what `--current-names` caps after each refusal. In that run 57 of 158,990 were refused without such a cause; 35 of them were among the 18,923 with overlapping selectors, which is close to the bound.
`go test ./internal/store/rekey -run NoShortName -histories 6000` holds the patterns alone against every short name. Of 36,000 namespaces none was misjudged, 572 live ones were in doubt, and 1,691 took no policy.


- **The rule** removes the three stories that destroyed memories, and the empty list of a retired namespace.
- **A memory proves its namespace live.** Patterns alone leave some live namespaces in doubt. With the owner's rows, no namespace that shows a memory is refused, which the oracle now demands.
- **Logging the answer** lets the leader's answer differ from the census. After `/` went to `v2` and `{r}/turns` to `chat/{r}`, version 4 takes `chat` for retired. At floor 4 that erase can only be refused; at floor 5 it works.
- **`--current-names`** gives every refused policy a way that works.

## What was kept, against the first sketch

The first sketch looked only at the last re-key that touched a namespace. Two things had to stay.

- **Earlier meanings.** After `notes` went to `archive`, and `drafts` to `notes` was rolled back, the last re-key says that `notes` means `drafts`. An erase would take those and leave `archive`.
  To refuse every name that was retired twice would refuse each repeat of a rolled-back re-key. So the leader still searches the owner's rows for a memory of an earlier meaning.
- **The release that was rolled back.** Its `episodic` is live for everyone else. Its erase would have got a receipt and covered nothing.

## The raise to floor 5

A stored policy in doubt must be named, and wait for the operator. There were three places to wait.

| Where | Why not, or why |
|---|---|
| The leader refuses the raise | A leader of version 4 would log it all the same, and a confirmation could not be stored below the floor. |
| Before the fence | A replica of version 4 would begin the fence where one of version 5 does not. |
| After the fence, before the floor rises | No older binary is left, so the list can be stored and `--current-names` applied. Built first, in `d3e791d0`. The operator learned of the doubt only once the way back had gone. |
| **Both the first and the last** | The leader refuses, which logs nothing and so needs no floor. `--despite-doubts` goes on, and the wait behind the fence takes the answers, and a raise that version 4 began. |

At first the fence ran the rule while it applied, which would have frozen the rule with version 5. Now applying only knows which policies are still in an older form. The leader logs those that it upholds, with
its tick, and the doubts are worked out when someone asks.

Naming the policies that cap a bare key was not enough. One in no doubt kept version 4's cover, and so would have got the fault from the next re-key that adds a prefix. So the leader
restates it: the same steps, in today's form. That costs each shard one review of its rows. It also made imports take the policies for changed, and refuse a renewed line, until the revision said that it only restates.

## Wildcards

An erase of `chats/*/turns` could be refused always, refused unless a memory has that very name, or refused only if it covers nothing as text and something as a pattern.
The first makes a label `*` unerasable. The second fails the repeat of a right erase, and LangGraph's delete of an absent item. The third gives a receipt only where both readings agree, or the text was found.
It would let a key that may only erase spell out names by its refusals, so such a key gets the second.
At first `*` stood for one label, so `chats/c1/turns/*` still got a receipt beside the memories right in `chats/c1/turns`.
Owners are not looked at: a shard cannot see the others, and an erase of an owner without memories must still stop the work that is under way for them.
A policy has no rows to look at, so it is refused unless it is confirmed.

## What failed, and wrong guesses

- The test against every short name was meant for the new rule, but found an old fault. A policy's cover is kept as areas of names, and the area `m:...` has the bare key `m:`, which no old key maps to. So a policy
  that followed `{k}` to `m:{k}` capped a stranger. From floor 5, a name with a part that ends as some prefix does is taken back through each re-key.
- That fix went by a name's last character, which a later re-key of the literal key `m:` takes away. And it overlooked doubled names, such as `m:m:x`. A test that carries
  concrete names through random histories now holds both the cover and the check of older policies.
- A rolled-back release was refused any erase of a namespace that had other keys. If the rollback has taken none of that owner's memories out, both readings agree, so it now passes.
- At first, floor 4 demanded that version 4 follow exactly the same re-keys. That refused a policy from the docs: version 4 also "follows" later re-keys that find the namespace empty. Those are now left out of the comparison.
- The check for a spelled-out owner moved from applying to the proof, and at once refused an erase for a memory that had expired. The proof had read at the logged time, and now reads at the present.
- The fetch after a slow scan seemed to need a new field on the wire. But the session can drop the filter itself, and compare the layouts that the two replies state.

- A memory first proved a namespace live also under its owner's retired name. The oracle passed its usual 100 histories of each kind, and found three wrong answers in 1,200: after version 2 had reused the
  namespace, the erase forgot its earlier meaning. So it did, once, where a memory that was only derived from the namespace counted as proof.

- A policy also covers its namespace with each label read as an owner's name. A doubt about any such reading first refused it, and so the simulator's ordinary `agent/r4/r7` for the sake of an owner called `r7`.
