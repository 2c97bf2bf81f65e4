"""What a handle's writes leave as it is, and what they hold."""

import asyncio

import pytest

from lethe import AsyncLethe, Lethe, OutcomeUnknownError, StaleEpochError, TooLargeError

FACTS = ["facts"]


@pytest.fixture
def user(other, owner):
    return lambda ttl=600: other.user(owner, ttl=ttl)


@pytest.mark.parametrize("ttl", [None, 5, 6000])
def test_a_pop_keeps_the_threads_deadline(user, other, owner, ttl):
    user().thread("trip").append("one", "two")
    deadline = other.list(owner).memories[0].expires_at
    assert user(ttl).thread("trip").pop() == "two"
    assert {each.expires_at for each in other.list(owner)} == {deadline}


@pytest.mark.parametrize("call", [lambda trip: trip.messages(0), lambda trip: trip.append("mine")])
def test_the_erase_of_a_message_that_a_handle_never_got_does_not_stop_it(user, other, owner, call):
    user().thread("trip").append("unseen")
    call(trip := user().thread("trip"))
    other.erase_key(owner, trip.namespace, "000000000000")
    trip.append("still")


def test_a_pop_that_loses_its_message_to_another_takes_the_next(proxy, user, owner):
    user().thread("trip").append("one", "two")

    def pop_after_the_read(forward):
        reply = forward()
        assert user().thread("trip").pop() == "two"
        return reply

    proxy.faults.append(pop_after_the_read)
    with Lethe(proxy.url) as lethe:
        assert lethe.user(owner).thread("trip").pop() == "one"


@pytest.mark.parametrize("call", ["pop", "clear"])
def test_a_handle_from_before_a_clearing_erases_nothing_of_the_new_thread(user, other, owner, call):
    trip = user().thread("trip")
    other.clear_owner(owner)
    user().thread("trip").append("new")
    trip.messages()
    with pytest.raises(StaleEpochError):
        getattr(trip, call)()
    assert getattr(user().thread("trip"), call)()


@pytest.mark.parametrize("id", ["*", "{x}"])
def test_an_id_that_looks_like_a_pattern_is_cleared_as_any_other(user, id):
    user().thread("trip").append("kept")
    (first_turn := user().thread(id)).messages()
    assert not user().thread(id).clear().found
    with pytest.raises(StaleEpochError):
        first_turn.append("late")
    assert user().thread("trip").messages() == ["kept"]


@pytest.mark.parametrize("erased", ["health", "unread"])
@pytest.mark.parametrize("ending", [OutcomeUnknownError, TimeoutError])
def test_the_repeat_of_an_unanswered_put_does_not_undo_its_erase(proxy, other, owner, ending, erased):
    async def work():
        async with AsyncLethe(proxy.url, timeout=1 if ending is OutcomeUnknownError else 10) as lethe:
            ana = lethe.user(owner, ttl=600)
            await ana.get(FACTS, "health")
            proxy.faults += [lambda forward: forward() and None] * 1000
            with pytest.raises(ending):
                await asyncio.wait_for(ana.put(FACTS, "health", "diabetes"), 5 if ending is OutcomeUnknownError else 1)
            proxy.faults.clear()
            assert other.get(owner, FACTS, "health")
            other.erase_key(owner, FACTS, erased)
            await ana.put(FACTS, "health", "diabetes")

    if erased == "health":
        with pytest.raises(StaleEpochError):
            asyncio.run(work())
    else:
        asyncio.run(work())
    assert bool(other.get(owner, FACTS, "health")) == (erased != "health")


def test_records_below_a_thread_hide_none_of_its_messages(user):
    (trip := user().thread("trip")).append("a", "b", "c")
    user().thread("helper", under=trip.namespace).append(*range(20))
    assert user().thread("trip").messages(2) == ["b", "c"]
    assert user().thread("trip").pop() == "c"


@pytest.mark.xfail(strict=True, raises=TooLargeError, reason="a piece is JSON within JSON")
def test_a_message_of_5_mb_may_be_all_quotes(user):
    user().thread("trip").append('"' * 2_500_000)
