# A re-key of owners hid LangGraph's items

**How it showed.** A tester of the listed limits renamed `acme:{id}` to `globex:{id}` under the template `memories/{tenant}/{user}`. A search by the new name found nothing, with no error.

**Cause.** The store keeps an owner's parts as labels, and a re-key of owners leaves labels alone.

**Fix.** The leader's check counts a memory as a collision if its labels spell its owner's old parts, and such a put is refused while the re-key is under way. The labels are re-keyed first.

**Cost.** A shard knows no templates, so an app without LangGraph whose labels spell its owners must re-key them too. The check is the leader's from store floor 5 on, and it can miss a put that is logged just behind its order.

**Test.** `shard.TestAnOwnerIsRenamedOnlyAfterTheLabelsThatSpellItsParts`.
