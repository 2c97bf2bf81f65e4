# A change of owner templates hides items

**Who found it.** It was a known issue.

**How it shows.** An item is put under `memories/{owner}`. A store with `memories/{any}/{owner}` finds nothing in that namespace, and raises no error.

**Cause.** A template is a setting of each store or gateway. It decides an item's owner, and so its shard. The cluster never learns it.

**Open.** No fix is whole. The release recorded no templates, so only the item itself could tell, and that is another owner's. A key that is confined to the new owner must get the same replies with it as without it.

| A part of a fix, by reasoning | Why not |
|---|---|
| After a miss, try each other label as the owner | It sends every miss to owners such as `memories`, on one shard. A search that finds some items hides the rest as before. |
| Record the templates in the cluster, and refuse others | That is a new setting with commands to change it. Programs with different templates share a cluster today. |

**Test.** `test_a_change_of_templates_hides_no_item_in_silence` is expected to fail.
