import threading

import pytest

from lethe import CursorLostError, InvalidRequestError, Lethe, NeedsFloorError


def present(lethe):
    page = lethe.erasures(limit=1000)
    while page:
        page = lethe.erasures(cursor=page.cursor, limit=1000)
    return page.cursor


def test_the_feed_has_each_erase_with_its_reference(lethe, owner):
    cursor, owner_id = present(lethe), lethe.get(owner, [], "k").owner_id
    erased = [
        lethe.erase_key(owner, [], "k", reference="a"),
        lethe.erase_namespace(owner, ["n"], reference="语"),
        lethe.erase_owner(owner),
        lethe.erase_owner(owner, reference="c"),
    ]
    first = lethe.erasures(cursor=cursor, limit=3)
    seen = [*first, *lethe.erasures(cursor=first.cursor)]
    assert len(first) == 3
    assert [(e.scope, e.reference) for e in seen] == [
        ("key", "a"),
        ("namespace", "语"),
        ("owner", None),
        ("owner", "c"),
    ]
    assert [(e.owner_id, e.epoch, e.receipt) for e in seen] == [(owner_id, e.epoch, e.receipt) for e in erased]
    assert seen[0].erased_at == lethe.receipt(seen[0].receipt).erased_at


def test_a_wait_outlasts_the_timeout(connect, endpoint, other, owner):
    cursor = present(other)
    eraser = threading.Timer(1.8, lambda: list(other.erase_owners([owner], reference="late")))
    eraser.start()
    assert [e.reference for e in connect(endpoint, timeout=0.5).erasures(cursor=cursor, wait=60)] == ["late"]
    eraser.join()


def test_revisions_show_which_copies_an_erase_took(lethe, owner):
    source = lethe.put(owner, [], "source", 1, ttl=60)
    kept = lethe.put(owner, [], "kept", 1, ttl=60)
    derived = lethe.put(owner, [], "derived", 1, ttl=60, derived_from=[([], "source")])
    later = lethe.put(owner, [], "later", 1, ttl=60)
    erased = lethe.erase_key(owner, [], "source")
    live = lethe.revisions(owner)
    assert live.owner_id == erased.owner_id
    assert [each.revision in live for each in (source, kept, derived, later)] == [False, True, False, True]
    assert later.revision + 1 not in live


def test_what_the_feed_refuses(other, own_cluster, endpoint_at_floor_4, owner):
    for wrong in ({"cursor": "x"}, {"wait": -1}, {"wait": float("nan")}, {"limit": 0}):
        with pytest.raises(InvalidRequestError):
            other.erasures(**wrong)
    other.erase_owner(owner)
    with Lethe(own_cluster.endpoints[0]) as stranger, pytest.raises(CursorLostError):
        stranger.erasures(cursor=present(other))
    with Lethe(endpoint_at_floor_4, version=2) as early:
        for call in (early.erasures, lambda: early.erase_owner(owner, reference="r")):
            with pytest.raises(NeedsFloorError):
                call()
