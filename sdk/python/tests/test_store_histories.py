"""Seeded random calls, which must give what LangGraph's own store gives."""

import os
import random
from collections import defaultdict

import pytest
from langgraph.store.memory import InMemoryStore

from lethe.langgraph import LetheStore

BELOW = [(), ("notes",), ("notes", "work"), ("trips",), ("trips", "work"), ("é",)]
FILTERS = [None, {"kind": "a"}, {"n": {"$gt": 1}}, {"n": {"$lte": 2}, "kind": {"$ne": "b"}}]


def shown(item):
    return item and (item.namespace, item.key, item.value)


def story(seed, store, owner):
    """The stores order a search differently, so it takes all hits.

    LangGraph's lists a namespace that has only been read, or has been emptied. So each gets a first key, and keeps it.
    """
    pick, seen, stored = random.Random(seed).choice, [], defaultdict(list)
    for step in range(150):
        namespace, key = (owner, *pick(BELOW)), pick(["a", "b", "c/d"])
        match pick(["put", "put", "get", "delete", "search", "list"]):
            case "put":
                value = {"kind": pick("ab"), "n": pick([0, 1, 2.5, 3]), "more": [step, None]}
                store.put(namespace, key, value)
                stored[namespace].append(key)
            case "get" if stored[namespace]:
                seen.append((step, shown(store.get(namespace, key))))
            case "delete" if stored[namespace] and key != stored[namespace][0]:
                store.delete(namespace, key)
            case "search":
                seen.append((step, sorted(map(shown, store.search(namespace, filter=pick(FILTERS), limit=99)))))
            case "list":
                options = {"suffix": pick([None, ("work",)]), "max_depth": pick([None, 2])}
                seen.append((step, store.list_namespaces(prefix=namespace, **options)))
    return seen


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEEDS", 3))))
def test_random_calls_give_what_they_give_in_memory(other, owner, seed):
    store = LetheStore(other, owner="{owner}", ttl={"default_ttl": 5})
    assert story(seed, store, owner) == story(seed, InMemoryStore(), owner)
