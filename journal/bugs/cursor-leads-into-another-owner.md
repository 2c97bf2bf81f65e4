# A cursor led on into another owner's memories

**Who found it.** It was a known issue, left over when `All`, `all` and exports began to compare `owner_id`.

**How it showed.** Between two pages of a walk over plain HTTP, the owner was erased and a re-key gave the name to another. The next page had that one's memories.

**Cause.** A cursor held a position, and no owner.

**Fix.** From store floor 6, the cursors of lists and of namespaces begin with the owner's place, which no rename changes. With any other owner the page gets `conflict`.
The shard checks that, so a renewing list renews nothing of the other owner. At floor 5 cursors keep their form, since a released node may get the next page. Those still hold after the raise.

**Cost.** Longer cursors.

**Tests.** `TestACursorHoldsOnlyForItsOwner`, `TestAWalkGoesOnAcrossTheRaiseToStoreFloor6`, `test_a_cursor_does_not_lead_on_into_another_owners_memories`.

It stayed open below floor 6, where a cursor names no owner. No binary of today serves there.
