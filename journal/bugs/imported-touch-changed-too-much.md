# A line that should only move a deadline dropped a renewal, or an ancestor

**How it showed.** Under a policy of an hour, a copy was kept alive by renewals here. Its source had touched it earlier. The next import ended the copy at once,
or an hour after that touch, and succeeded. And a derived copy survived the erase of its ancestor, once its source had re-keyed that ancestor and touched the copy.

**Cause.** Such a line is saved as a put, so the row took the line's time of renewal and the line's names for its ancestors.

**Fix.** The row keeps a renewal that is later than the line. A line that would replace an ancestor's name with one that this cluster does not share is refused.

Keeping both names of the ancestor was tried first. The cluster then refused to make the same re-key.

**Cost.** That refusal, until the re-key is made here too.

**Tests.** `TestAnEarlierTouchUndoesNoRenewalUnderAPolicy`, `TestATouchReplacesNoAncestorsThatItsSourceHasReKeyed`.
