"""The guarded handle and its threads."""

import asyncio
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import Awaited, migrate, rename

from lethe import (
    AsyncLethe,
    EraseKey,
    ExpiryRequiredError,
    InvalidRequestError,
    Lethe,
    Put,
    StaleEpochError,
    TooLargeError,
)

FACTS = ["facts"]
LARGE = "né😀" * 400_000


class AwaitedUser(Awaited):
    def thread(self, *args, **kwargs):
        thread = self.client.thread(*args, **kwargs)
        awaited = Awaited(thread, self.runner)
        awaited.namespace = thread.namespace
        return awaited


@pytest.fixture
def user(lethe, owner):
    """Makes a new handle at each call."""

    def make(ttl=600, **options):
        if isinstance(lethe, Awaited):
            return AwaitedUser(lethe.client.user(owner, ttl=ttl, **options), lethe.runner)
        return lethe.user(owner, ttl=ttl, **options)

    return make


def refused(save, *args):
    with pytest.raises(StaleEpochError):
        save(*args)


def test_a_thread_keeps_its_messages_in_order(user):
    trip = user().thread("trip")
    assert (trip.messages(), trip.pop()) == ([], None)
    trip.append("a", {"b": [1]})
    user().thread("trip").append(None)
    trip.append(4)
    assert trip.messages() == ["a", {"b": [1]}, None, 4]
    assert (trip.messages(2), trip.messages(0), trip.pop()) == ([None, 4], [], 4)
    trip.append(5)
    assert user().thread("trip").messages(2) == [None, 5]
    assert trip.clear().found
    trip.append("anew")
    assert trip.messages() == ["anew"]


def test_a_thread_of_many_pages_and_large_messages(user, other, owner):
    trip = user().thread("trip")
    for first in range(0, 2400, 800):
        trip.append(*range(first, first + 800))
    trip.append(LARGE, LARGE + "!")
    assert trip.messages() == [*range(2400), LARGE, LARGE + "!"]
    assert trip.messages(3) == [2399, LARGE, LARGE + "!"]
    assert trip.pop() == LARGE + "!"
    other.erase_key(owner, FACTS, "unread")
    assert trip.pop() == LARGE
    assert "né" not in str([each.value for each in other.all(owner)])
    with pytest.raises(TooLargeError, match="fewer"):
        trip.append(*range(1000))


def test_threads_are_listed_by_their_last_write_and_exported(user, other, owner):
    ana = user()
    for id in "a", "b", "c", "gone", "a":
        ana.thread(id).append({"role": "user", "content": f"to {id}"})
    ana.thread("apart", under=["elsewhere"]).append(1)
    other.erase_namespace(owner, ana.thread("gone").namespace)
    assert [each.id for each in ana.threads()] == ["a", "c", "b"]
    assert [each.id for each in ana.threads(1, offset=1)] == ["c"]
    assert [each.id for each in ana.threads(under=["elsewhere"])] == ["apart"]
    exported = json.loads(json.dumps([*ana.export()]))
    assert [(each["id"], len(each["messages"])) for each in exported] == [("a", 2), ("c", 1), ("b", 1)]
    assert exported[1]["messages"] == [{"role": "user", "content": "to c"}]


def test_a_thread_expires_as_a_whole_and_its_handle_goes_on(user, other, owner):
    user().thread("trip").append("old")
    ana = user(ttl=0.5)
    trip = ana.thread("trip")
    trip.append("new")
    time.sleep(0.7)
    assert (ana.threads(), user().thread("trip").messages()) == ([], [])
    other.erase_key(owner, FACTS, "unread")
    trip.append("later")


def test_bad_arguments_are_refused(user):
    with pytest.raises(ExpiryRequiredError):
        user(ttl=None).thread("trip").append(1)
    for call in (
        lambda: user(keep_until_erased=True),
        lambda: user().thread(""),
        lambda: user().thread("trip", under="threads"),
        lambda: user().thread("trip").messages(-1),
        lambda: user().threads(offset=-1),
        lambda: user().thread("trip").append({1}),
    ):
        with pytest.raises(InvalidRequestError):
            call()


def test_a_put_has_the_handles_lifetime_unless_it_gives_its_own(user):
    assert user().put(FACTS, "a", 1).expires_at is not None
    assert user().put(FACTS, "a", 1, keep_until_erased=True).expires_at is None
    assert user(ttl=None, keep_until_erased=True).put(FACTS, "a", 1).expires_at is None


@pytest.mark.parametrize("reads_after", [False, True])
def test_the_guard_begins_when_the_handle_is_made(user, other, owner, reads_after):
    ana = user()
    other.clear_owner(owner)
    if reads_after:
        ana.thread("trip").messages()
    refused(ana.put, FACTS, "health", "diabetes")
    refused(ana.thread("trip").append, "I have diabetes")
    user().thread("trip").append("Hello")


@pytest.mark.parametrize("scope", ["key", "namespace", "source", "owner"])
@pytest.mark.parametrize("read", ["get", "list", "search"])
def test_nothing_is_saved_once_anything_that_was_read_is_erased(user, other, owner, read, scope):
    other.put(owner, ["turns"], "1", "said", ttl=600)
    other.put(owner, FACTS, "health", "diabetes", ttl=600, derived_from=[(["turns"], "1")] * (scope == "source"))
    ana = user()
    assert (
        ana.get(FACTS, "health")
        if read == "get"
        else ana.list(FACTS)
        if read == "list"
        else ana.search(query="diabetes")
    )
    {
        "key": lambda: other.erase_key(owner, FACTS, "health"),
        "namespace": lambda: other.erase_namespace(owner, FACTS),
        "source": lambda: other.erase_key(owner, ["turns"], "1"),
        "owner": lambda: other.clear_owner(owner),
    }[scope]()
    other.put(owner, FACTS, "health", "fine", ttl=600)
    assert ana.get(FACTS, "health")  # which renews nothing
    for _ in range(2):
        refused(ana.put, ["summaries"], "1", "has diabetes")
        refused(ana.thread("trip").append, "You have diabetes")
    assert "diabetes" not in str([*other.all(owner)])


def test_other_changes_stop_no_save(user, other, owner):
    other.put(owner, FACTS, "rewritten", 1, ttl=600)
    other.put(owner, FACTS, "kept", 1, ttl=600)
    user().thread("other").append(1)
    ana = user()
    trip = ana.thread("trip")
    trip.append(len(ana.list(FACTS)))
    other.put(owner, FACTS, "rewritten", 2, ttl=600)
    other.erase_key(owner, FACTS, "unread")
    user().thread("other").clear()
    user().thread("trip").append("between")
    trip.append("still")
    assert trip.messages() == [2, "between", "still"]


@pytest.mark.parametrize("erase", ["pop", "clear"])
def test_anothers_pop_or_clear_stops_a_handle_that_has_read_the_thread(user, erase):
    user().thread("trip").append("secret")
    trip = user().thread("trip")
    trip.messages()
    getattr(user().thread("trip"), erase)()
    user().thread("trip").append("new")
    refused(trip.append, "about the secret")
    refused(trip.pop)
    refused(trip.clear)
    assert user().thread("trip").messages() == ["new"]


def test_the_clear_of_an_empty_thread_stops_its_first_turn(user):
    trip = user().thread("trip")
    trip.messages()
    user().thread("trip").clear()
    refused(trip.append, "secret")


def test_the_erase_of_what_a_handle_has_saved_stops_it(user, other, owner):
    ana = user()
    ana.put(FACTS, "health", "diabetes")
    other.erase_key(owner, FACTS, "health")
    refused(ana.thread("trip").append, "Noted: diabetes")


@pytest.mark.parametrize("erased_by_another", ["unread", "health"])
def test_a_handles_erase_excuses_only_itself(user, other, owner, erased_by_another):
    other.put(owner, FACTS, "health", "diabetes", ttl=600)
    ana = user()
    ana.get(FACTS, "health")
    other.erase_key(owner, FACTS, erased_by_another)
    ana.erase_key(FACTS, "health")
    if erased_by_another == "health":
        refused(ana.put, FACTS, "note", "forgotten")
    else:
        ana.put(FACTS, "note", "forgotten")


@pytest.mark.parametrize("scope", ["key", "namespace", "source"])
def test_anothers_erase_counts_after_the_handles_own(user, other, owner, scope):
    other.put(owner, ["turns"], "1", "said", ttl=600)
    other.put(owner, FACTS, "health", "diabetes", ttl=600, derived_from=[(["turns"], "1")] * (scope == "source"))
    ana = user()
    ana.get(FACTS, "health")
    ana.erase_key(FACTS, "health")
    if scope == "source":
        ana.put(FACTS, "health", "afresh")
    {
        "key": lambda: other.erase_key(owner, FACTS, "health"),
        "namespace": lambda: other.erase_namespace(owner, FACTS),
        "source": lambda: other.erase_key(owner, ["turns"], "1"),
    }[scope]()
    refused(ana.put, FACTS, "merged", "diabetes")


def test_a_compaction_does_not_undo_anothers_clear(user, other, owner):
    user().thread("trip").append("secret")
    trip = user().thread("trip")
    history = trip.messages()
    trip.clear()
    other.erase_key(owner, FACTS, "unread")
    trip.append(*history)
    trip.clear()
    user().thread("trip").clear()
    refused(trip.append, *history)


@pytest.mark.parametrize("saved_anew", [False, True])
@pytest.mark.parametrize("erases_too", [False, True])
def test_a_source_that_came_after_the_read_counts(user, other, owner, saved_anew, erases_too):
    other.put(owner, ["turns"], "1", "said", ttl=600)
    other.put(owner, FACTS, "health", "diabetes", ttl=600)
    ana = user()
    ana.get(FACTS, "health")
    other.put(owner, FACTS, "health", "diabetes", ttl=600, derived_from=[(["turns"], "1")])
    other.erase_key(owner, ["turns"], "1")
    if saved_anew:
        other.put(owner, FACTS, "health", "fine", ttl=600)
    if erases_too:
        ana.erase_key(FACTS, "health")
    refused(ana.put, FACTS, "health", "diabetes")


def test_the_list_and_the_export_follow_a_lifetime_that_a_touch_has_changed(user, other, owner):
    kept, ended = user(ttl=1.5).thread("kept"), user().thread("ended")
    kept.append("kept")
    ended.append("ended")
    other.touch(owner, kept.namespace, "-head", ttl=600)
    other.touch(owner, ended.namespace, "-head", ttl=0.5)
    time.sleep(1.6)
    assert [each.id for each in user().threads()] == ["kept"]
    assert [(each["id"], each["messages"]) for each in user().export()] == [("kept", ["kept"])]


@pytest.mark.parametrize("ending", ["expiry", "own clear"])
def test_an_erase_stops_a_handle_once_too_many_of_its_messages_have_expired_to_ask_about(user, other, owner, ending):
    trip = user().thread("trip")
    trip.append(*range(201))
    if ending == "expiry":
        other.touch(owner, trip.namespace, "-head", ttl=0.01)
        time.sleep(0.1)
    else:
        trip.clear()
    other.erase_key(owner, FACTS, "unread")
    if ending == "expiry":
        refused(trip.append, "late")
    else:
        trip.append("summary")
    assert user().thread("trip").messages() == ([] if ending == "expiry" else ["summary"])


def test_a_batch_may_erase_and_save_what_the_handle_holds(user, other, owner):
    ana = user()
    ana.batch([Put(FACTS, "a", 1), Put(FACTS, "b", 1)])
    ana.batch([EraseKey(FACTS, "a"), EraseKey(FACTS, "b"), Put(FACTS, "a", 2)])
    ana.batch([Put(FACTS, "d", 1), EraseKey(FACTS, "d")])
    other.erase_key(owner, FACTS, "unread")
    ana.put(FACTS, "c", 3)
    other.erase_key(owner, FACTS, "a")
    refused(ana.put, FACTS, "c", 3)


def test_a_changed_copy_keeps_its_sources(user, other, owner):
    other.put(owner, ["turns"], "1", "said", ttl=600)
    other.put(owner, FACTS, "home", "Porto", ttl=600, derived_from=[(["turns"], "1")])
    ana = user()
    ana.put(FACTS, "home", ana.search(query="Porto").memories[0].value + ", Portugal")
    other.erase_key(owner, FACTS, "unread")
    ana.put(FACTS, "note", 1)
    other.erase_key(owner, ["turns"], "1")
    assert not other.get(owner, FACTS, "home")
    refused(ana.put, FACTS, "note", "Porto")


def test_a_callers_own_epoch_still_counts(user, other, owner):
    ana = user()
    epoch = ana.put(FACTS, "a", 1).epoch
    other.erase_key(owner, FACTS, "unread")
    refused(ana.batch, [Put(FACTS, "a", 2, if_epoch=epoch)])


@pytest.mark.parametrize("seed", range(4))
def test_a_save_is_refused_just_if_another_has_erased_what_the_handle_held(endpoint, other, owner, seed):
    rng, stored, handles = random.Random(seed), set(), {}
    with Lethe(endpoint) as lethe:
        for _ in range(80):
            which, name = rng.randrange(3), ((rng.choice("ab"),), rng.choice("xyz"))
            if which not in handles:
                handles[which] = lethe.user(owner, ttl=600), set(), []
            ana, held, missed = handles[which]
            match rng.choice(["get", "get", "put", "put", "put", "erase"]):
                case "get":
                    assert bool(ana.get(*name)) == (name in stored)
                    held |= {name} & stored
                case "put" if missed:
                    refused(ana.put, *name, 1)
                    del handles[which]
                case "put":
                    ana.put(*name, 1)
                    stored.add(name)
                    held.add(name)
                case "erase":
                    ana.erase_key(*name)
                    stored.discard(name)
                    for whose, (_, theirs, their_missed) in handles.items():
                        if whose != which:
                            their_missed += {name} & theirs


def test_writers_at_once_lose_and_repeat_nothing(endpoint, owner):
    with Lethe(endpoint) as lethe, ThreadPoolExecutor(6) as pool:
        shared = lethe.user(owner, ttl=600).thread("trip")

        def write(writer):
            trip = shared if writer < 3 else lethe.user(owner, ttl=600).thread("trip")
            for n in range(15):
                trip.append([writer, n], [writer, n])

        [*pool.map(write, range(6))]
        messages = shared.messages()
    assert messages[::2] == messages[1::2]
    assert all([n for each, n in messages[::2] if each == writer] == [*range(15)] for writer in range(6))


def test_tasks_of_one_handle_may_erase_and_save_at_once(endpoint, owner):
    async def work():
        ana = AsyncLethe(endpoint).user(owner, ttl=600)
        await ana.batch([Put(FACTS, str(n), n) for n in range(5)])
        erases = [ana.erase_key(FACTS, str(n)) for n in range(5)]
        await asyncio.gather(*erases, *(ana.thread("trip").append(n) for n in range(5)))
        return await ana.thread("trip").messages()

    assert asyncio.run(work()) == [*range(5)]


def test_a_turn_is_two_requests_whose_size_does_not_grow(proxy, other, owner):
    other.user(owner, ttl=600).thread("trip").append(*range(900))
    with Lethe(proxy.url) as lethe:
        trip = lethe.user(owner, ttl=600).thread("trip")
        trip.messages()
        proxy.seen.clear()  # a slow proxy may have made the read lapse
        trip.append("next")
    [(_, body)] = proxy.seen
    assert len(body) < 1200


def test_a_long_read_shows_nothing_that_was_erased_between_its_pages(proxy, other, owner):
    trip = other.user(owner, ttl=600).thread("trip")
    trip.append(*range(900))
    trip.append(*range(900, 1100), "secret")

    def erase_before_the_second_page(forward):
        if b'"cursor"' not in proxy.seen[-1][1]:
            proxy.faults.append(erase_before_the_second_page)
        else:
            trip.pop()
        return forward()

    proxy.faults.append(erase_before_the_second_page)
    with Lethe(proxy.url) as lethe:
        assert lethe.user(owner).thread("trip").messages() == [*range(1100)]


def test_a_handle_is_guarded_through_re_keys(own_cluster):
    endpoint = own_cluster.endpoints[0]
    with Lethe(endpoint) as lethe:
        lethe.put("old:ana", FACTS, "health", "diabetes", ttl=600)
        ana = lethe.user("old:ana", ttl=600)
        ana.get(FACTS, "health")
        ana.thread("trip").append("Hello")
        patterns = '--from={"namespace": ["facts"]}', '--to={"namespace": ["kept"]}'
        migrate(endpoint, "start", "facts", "--version=4", *patterns)
        lethe.erase_key("old:ana", FACTS, "unread")
        ana.thread("trip").append("Still here")
        lethe.erase_key("old:ana", ["kept"], "health")
        refused(ana.thread("trip").append, "You have diabetes")
        migrate(endpoint, "rollback", "facts")

        ana = lethe.user("old:ana", ttl=600)
        assert ana.thread("trip").messages() == ["Hello", "Still here"]
        rename(endpoint, "owners", "old:{id}", "new:{id}")
        lethe.user("new:ana", ttl=600).thread("trip").pop()
        refused(ana.thread("trip").append, "Still here, you said")


def test_a_handle_is_guarded_at_store_floor_7(endpoint_at_floor_7, owner):
    with Lethe(endpoint_at_floor_7, version=2) as lethe:
        trip = lethe.user(owner, ttl=600).thread("trip")
        trip.append("a", "b")
        lethe.erase_key(owner, FACTS, "unread")
        assert trip.pop() == "b"
        lethe.user(owner, ttl=600).thread("trip").pop()
        refused(trip.append, "about a")
