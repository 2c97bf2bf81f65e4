"""What a privacy team's own programs call."""

import base64
import hashlib
import json

import pytest

from lethe import InvalidRequestError, NotFoundError, Stats


def follow(lethe, cursor=None):
    entries = []
    while (page := lethe.erasures(cursor=cursor, limit=1000)).erasures:
        entries, cursor = entries + page.erasures, page.cursor
    return entries, page.cursor


def test_the_feed_has_each_erase_with_its_reference(lethe, owner):
    _, cursor = follow(lethe)
    erased = [
        lethe.erase_key(owner, ["notes"], "k", reference="T-1"),
        lethe.erase_namespace(owner, ["notes"], reference="T-2"),
        lethe.clear_owner(owner),
        lethe.erase_owner(owner, reference="T-4"),
    ]
    mine = [e for e in follow(lethe, cursor)[0] if e.owner_id == erased[-1].owner_id]
    assert [e.receipt for e in mine] == [e.receipt for e in erased]
    assert [(e.scope, e.reference) for e in mine] == [
        ("key", "T-1"),
        ("namespace", "T-2"),
        ("owner", None),
        ("owner", "T-4"),
    ]
    with pytest.raises(InvalidRequestError, match="owner's name"):
        lethe.erase_owner(owner, reference=f"for {owner}")


def test_a_proof_names_its_erase_by_the_documented_hash(lethe, owner):
    erased = lethe.erase_key(owner, ["notes"], "k")
    payload = lethe.prove_erase(erased.receipt, owner, ["notes"], "k").split(".")[1]
    says = json.loads(base64.urlsafe_b64decode(payload + "=="))
    names = b"".join(len(name).to_bytes(4, "big") + name for name in (owner.encode(), b"notes", b"k"))
    assert says["subject"] == hashlib.sha256(bytes.fromhex(says["salt"]) + names).hexdigest()[:32]
    assert (says["scope"], says["epoch"]) == ("key", erased.epoch)
    assert lethe.prove_erase(erased.receipt)
    with pytest.raises(NotFoundError):
        lethe.prove_erase(erased.receipt, owner)


def test_stats_count_what_is_live(lethe, owner):
    lethe.put(owner, ["notes"], "k", "tea", ttl=60)
    lethe.put(owner, ["old"], "k", "tea", ttl=60)
    lethe.erase_namespace(owner, ["old"])
    assert lethe.stats(owner) == Stats(memories=1, bytes=6)
