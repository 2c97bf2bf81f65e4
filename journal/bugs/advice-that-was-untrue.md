# Four pieces of advice were untrue

**Found by** a tester of the operator's tools, who followed the docs word for word. In each the system did what its reference says, so the advice was corrected, and there is no test.

| Advice | What happened |
|---|---|
| To bring back lost writes, remove each line's `origin` | A file from store floor 2 has no times, so its lines became new writes. Expired memories returned, and a later write was overwritten. |
| After the upgrade, delete each re-keyed policy and set it again | Memories that a re-key had taken out of the namespace lost their cap. |
| A re-key into a capped namespace caps what it moves | Not if the policy had only followed its memories to that name. |
| Undo a committed re-key by swapping `--from` and `--to` | An `owner` that only selects cannot be swapped, and fields must be. |
