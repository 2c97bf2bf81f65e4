# A change of owner templates hides items

**Who found it.** It was a known issue.

**How it shows.** An item is put under `memories/{owner}`. A store with `memories/{any}/{owner}` finds nothing in that namespace, and raises no error.

**Cause.** A template is a setting of each store or gateway. It decides an item's owner, and so its shard. The cluster never learned it.

**Fix.** From store floor 7 [the cluster knows its templates](../known-templates.md), and refuses a list that places a namespace otherwise.

**Test.** `test_a_change_of_templates_hides_no_item_in_silence`.

**Since version 8** no cluster serves at floor 6, except while its rise waits for a backup target. It keeps no lists then, so a gateway holds each against the stored items alone. `test_templates_that_change_before_the_raise_hide_no_item_in_silence` has that case.
