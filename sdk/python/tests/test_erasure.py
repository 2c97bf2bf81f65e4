"""Closing owners, erasing many, and proving it."""

import json
import subprocess
from datetime import timedelta
from itertools import count

import pytest
from test_saver import answer, any_durability, chat, on, saver_on, say, texts

from lethe import (
    Erased,
    InvalidProofError,
    InvalidRequestError,
    Lethe,
    NeedsFloorError,
    OwnerClosedError,
    Put,
    _bulk,
    verify_receipt,
)
from lethe.langgraph import LetheStore


def test_a_closed_owner_takes_no_write_until_it_is_reopened(lethe, owner):
    erased = lethe.erase_owner(owner, close_for=timedelta(days=7))
    assert erased.closed_until == lethe.receipt(erased.receipt).erased_at + timedelta(days=7)
    assert lethe.erase_owner(owner, close_for=1.5).closed_until == erased.closed_until
    with pytest.raises(OwnerClosedError, match="until"):
        lethe.batch(owner, [Put(["a"], "k", 1, ttl=60)])
    assert lethe.reopen_owner(owner) is None
    lethe.put(owner, ["a"], "k", 1, ttl=60)
    assert lethe.erase_owner(owner).closed_until is None


@pytest.mark.parametrize("close_for", [0, -1, float("nan"), float("inf"), "7d", True])
def test_a_closing_of_no_length_erases_nothing(other, owner, close_for):
    other.put(owner, ["a"], "k", 1, ttl=60)
    with pytest.raises(InvalidRequestError):
        other.erase_owner(owner, close_for=close_for)
    assert other.get(owner, ["a"], "k")


def test_a_closing_needs_floor_5(endpoint_at_floor_4, owner):
    with Lethe(endpoint_at_floor_4, version=2) as lethe, pytest.raises(NeedsFloorError):
        lethe.erase_owner(owner, close_for=60)


@any_durability
def test_a_job_that_starts_after_the_erase_saves_nothing(endpoint, other, owner, durability):
    other.erase_owner(owner, close_for=60)
    with pytest.raises(OwnerClosedError):
        LetheStore(other, owner="memories/{owner}", ttl={"default_ttl": 1}).put(("memories", owner), "k", {"a": 1})
    with pytest.raises(OwnerClosedError):
        other.thread(owner, "trip", ttl=60).append("hello")
    with saver_on(endpoint) as saver:
        graph = chat(answer).compile(checkpointer=saver)
        with pytest.raises(OwnerClosedError):
            graph.invoke(say("secret"), on(f"{owner}/trip"), durability=durability)
        assert list(other.all(owner)) == []
        other.reopen_owner(owner)
        assert texts(graph.invoke(say("anew"), on(f"{owner}/trip")))[0] == "anew"


def test_each_of_many_owners_gets_its_result(lethe, owner):
    owners = [f"{owner}/{n}" for n in range(120)]
    owners[7], last = "", owners[-1]
    lethe.put(last, ["a"], "k", 1, ttl=60)
    results = dict(lethe.erase_owners(iter(owners), close_for=60))
    assert list(results) == owners
    assert isinstance(results.pop(""), InvalidRequestError)
    assert all(isinstance(result, Erased) and result.closed_until for result in results.values())
    assert not lethe.get(last, ["a"], "k")


def test_owners_are_taken_as_they_are_needed(lethe, owner):
    numbers = count()
    next(lethe.erase_owners(f"{owner}/{n}" for n in numbers))
    assert next(numbers) == _bulk.ABREAST


def test_what_only_looks_like_a_list_of_owners_is_refused(lethe):
    with open(__file__) as file:
        for owners in "ana", file:
            with pytest.raises(InvalidRequestError, match="give"):
                list(lethe.erase_owners(owners))


def test_a_raw_line_of_a_file_is_not_taken_for_a_name(lethe):
    results = [result for _, result in lethe.erase_owners(["ana\n", "ana\r", "\ufeffana", None])]
    assert [type(result) for result in results] == [InvalidRequestError] * 4


@pytest.fixture(scope="module")
def keys(endpoint):
    return subprocess.check_output(["lethe", "status", "--receipt-keys", f"--endpoint={endpoint}"])


def test_a_proof_holds_only_for_its_own_erase(lethe, owner, keys):
    names = [{}, {"namespace": ["é", "🍵"]}, {"namespace": ["é"], "key": "🍵"}]
    erases = lethe.erase_owner(owner), lethe.erase_namespace(owner, ["é", "🍵"]), lethe.erase_key(owner, ["é"], "🍵")
    for erased, name in zip(erases, names, strict=True):
        status = lethe.receipt(erased.receipt, owner=owner, **name)
        for proof in erased.proof, status.proof:
            said = verify_receipt(proof, json.loads(keys), owner=owner, **name)
            assert (said.state, said.epoch, said.erased_at) == ("erased", erased.epoch, status.erased_at)
            for wrong in [{"owner": "bo", **name}] + [{"owner": owner, **other} for other in names if other != name]:
                with pytest.raises(InvalidProofError, match="another erase"):
                    verify_receipt(proof, keys, **wrong)
    assert verify_receipt(lethe.receipt(erases[0].receipt).proof, keys.decode(), owner=owner).epoch == 1
    with pytest.raises(InvalidProofError, match="does not say"):
        verify_receipt(lethe.receipt(erases[2].receipt).proof, keys, owner=owner)


def test_what_the_cluster_has_not_signed_is_refused(other, owner, keys):
    first, second = other.erase_owner(owner), other.erase_owner(owner)
    signed = first.proof.rpartition(".")[0]
    for proof, public_keys, cause in [
        (f"{signed}.{second.proof.rpartition('.')[2]}", keys, "forged"),
        (first.proof[:-1] + chr(ord(first.proof[-1]) + 1), keys, "altered|not a proof"),  # only its spare bits
        (first.proof + "==", keys, "altered|not a proof"),
        (f"{signed}.", keys, "forged"),
        (first.receipt, keys, "not a proof"),
        (None, keys, "not a proof"),
        (first.proof, keys.replace(b'"kid":"', b'"kid":"x'), "not among"),
        (first.proof, "keys.json", "receipt-keys"),
    ]:
        with pytest.raises(InvalidProofError, match=cause):
            verify_receipt(proof, public_keys)
