# The delete of an empty thread was refused beside a longer id

**Found by** a tester of the clients.

**How it showed.** With `ana/work/trip` stored, `delete_thread("ana/trip")` got `invalid_request`, so a first turn under way there was saved.

**Cause.** The check for wildcards read the saver's `{owner}/trip` as a pattern.

**Fix.** It looks at the parts of a conversation's id, as the check of policies does.

**What failed.** A tester of that fix erased `{owner}/trip` where a saver without a template had stored `ana/trip`. It got a receipt, and the conversation stayed. The check of a conversation's spelling now looks both ways.

**Tests.** `TestTheOwnerInAConversationsIDIsNoWildcard`, `TestAnEraseByTheOwnerLabelMissesNoConversationThatHasTheName`.
