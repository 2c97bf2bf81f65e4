"""An assistant that remembers, recalls and forgets. Start `lethe dev`, then run this."""

from datetime import timedelta

from lethe import Get, Lethe, Search

with Lethe(version=1) as lethe:
    lethe.put("ana", ["facts"], "drink", {"text": "Ana drinks green tea"}, keep_until_erased=True)
    lethe.put("ana", ["facts"], "trip", {"text": "Ana flies to Lisbon on Friday"}, ttl=timedelta(days=7))

    # One request recalls all that a turn needs.
    best, trip = lethe.batch("ana", [Search(["facts"], query="What should I drink?", limit=1), Get(["facts"], "trip")])
    for memory in best:
        print("Recalled:", memory.value["text"])
    if trip:
        print("Coming up:", trip.memory.value["text"])

    erased = lethe.clear_owner("ana")
    print("The receipt says:", lethe.receipt(erased.receipt).state)
    print("Memories left:", len(lethe.list("ana")))
