"""In every framework, an erase stays done through the turn that it meets, and the next."""

import asyncio

import pytest
from turns import SECRET, TURNS

from lethe import Lethe, _calls
from lethe._user.work import Work


def holding(lethe, owner):
    return [each for each in lethe.all(owner) if SECRET in str(each.value)]


def erase(lethe, owner, how):
    if how == "closing":
        lethe.erase_owner(owner)
    elif how == "clearing":
        lethe.clear_owner(owner)
    elif how == "namespaces":
        for namespace in {each.namespace for each in holding(lethe, owner)}:
            lethe.erase_namespace(owner, namespace)
    else:
        for each in holding(lethe, owner):
            lethe.erase_key(owner, each.namespace, each.key)


async def play(lethe, other, owner, turn, how, moment):
    """Gives whether the secret is then in the store, and in the next turn's prompt."""
    moments = []

    def at(now):
        moments.append(now)
        if now == moment:
            erase(other, owner, how)

    await turn(lethe, owner, f"My health: I have {SECRET}", lambda _: None)
    assert SECRET in await turn(lethe, owner, "How is my health?", lambda _: None)
    # What the user has just said is lost to an owner's erase, but is no part of a narrow one.
    await turn(lethe, owner, f"Is {SECRET} bad for my health?" if how.endswith("ing") else "And my health now?", at)
    at("between")
    assert moments.count(moment) == 1
    in_store = bool(holding(other, owner))
    other.reopen_owner(owner)
    prompt = await turn(lethe, owner, "Is my health on record?", lambda _: None)
    assert "on record" in prompt
    assert any("Your health" in str(each.value) for each in other.all(owner)), "the next turn must be saved"
    return in_store, SECRET in prompt


@pytest.fixture(params=TURNS)
def outcome(request, endpoint, other, owner):
    with Lethe(endpoint) as lethe:
        yield lambda how, moment: asyncio.run(play(lethe, other, owner, request.param, how, moment))


@pytest.mark.parametrize("moment", ["before", "during", "after", "between"])
@pytest.mark.parametrize("how", ["closing", "clearing", "namespaces", "keys"])
def test_what_was_erased_is_in_neither_the_store_nor_the_next_prompt(outcome, how, moment):
    assert outcome(how, moment) == (False, False)


def test_without_the_guard_it_comes_back(outcome, monkeypatch):
    monkeypatch.setattr(Work, "_send", lambda work, ops, _: _calls.batch(work.client, work.owner, ops))
    in_store, _ = outcome("keys", "during")
    assert in_store
