# A repair stores no evidence of the deadlines that it shortens

**Found by** the fixer of [retries after a repair](a-repair-forgets-the-keys-of-what-it-keeps.md), whose check found none of that evidence. It was never released.

**How it showed.** By reading, an older line could be imported after a repair, though a missed write had ended its memory. A repair's entry also had another effect than in `8f6e57b7`.

**Cause.** `6c7edeb6` made `appendShortened` read a new field, `allNotes`. The restore filled that in, and the repair did not.

**Fix.** The repair does too. It costs nothing.

**Test.** `TestTheRetryOfALostPutRevivesNoExpiredMemory` fails without it.
