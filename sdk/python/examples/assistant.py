"""An assistant that remembers, recalls and forgets. Start `lethe dev`, then run this."""

from datetime import timedelta

from lethe import Lethe

with Lethe(version=1) as lethe:
    lethe.put("ana", ["facts"], "drink", {"text": "Ana drinks green tea"}, keep_until_erased=True)
    lethe.put("ana", ["facts"], "trip", {"text": "Ana flies to Lisbon on Friday"}, ttl=timedelta(days=7))

    for memory in lethe.search("ana", ["facts"], query="What should I drink?", limit=1):
        print("Recalled:", memory.value["text"])

    erased = lethe.erase_owner("ana")
    print("The receipt says:", lethe.receipt(erased.receipt).state)
    print("Memories left:", len(lethe.list("ana")))
