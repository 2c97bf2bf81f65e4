import itertools
import json
import random
import subprocess
import time
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from harness import DAY, ENV, SOON, Cluster, outlast, record, restored, until
from mocks import Relay, spawn_ahead
from verdict import promise

TRIP = ["chats", "trip"]
LONG = [f"{n:05}" for n in range(3000)]  # several pages of an export


def say(cluster: Cluster, keys: Iterable[str], ttl: float | None, owner: str = "ana") -> None:
    cluster.put_all(owner, (record(f"chats/trip/{key}", "x" * 200, ttl, expires_with=TRIP) for key in keys))


def test_an_import_brings_all_of_a_thread_that_grew_during_its_export() -> None:
    source, target = Cluster(), Cluster()
    say(source, LONG, DAY)
    deadline = source.touch("ana", "chats/trip/00000", 2 * SOON)
    first = source.cli("export")
    say(source, ["more"], DAY)
    assert target.load(first)
    assert target.keys("ana") == LONG
    outlast(deadline)
    assert not target.keys("ana")

    def talk() -> None:
        time.sleep(random.uniform(0, 0.05))
        say(source, ["more"], DAY)

    relay = Relay(source.port)
    relay.before_sending = talk

    def export_with_pages_out_of_order() -> str:
        file = source.cli("export", "--endpoint", relay.url)
        read_at = [line["renewed_at"] for line in map(json.loads, file.splitlines()) if line["key"] != "more"]
        return file if any(a > b for a, b in itertools.pairwise(map(datetime.fromisoformat, read_at))) else ""

    assert target.load(until(export_with_pages_out_of_order))
    missing = set(LONG) - set(target.keys("ana"))
    promise(not missing, f"the import succeeded, and the live thread lacks {len(missing)} messages")


def test_an_import_brings_all_of_a_thread_that_was_extended_during_its_export() -> None:
    source, target = Cluster(), Cluster()
    say(source, LONG, DAY)
    deadline = source.touch("ana", "chats/trip/00000", SOON)
    command = [source.binary, "export", "--endpoint", source.url]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=ENV) as export:
        assert export.stdout
        file = export.stdout.readline()  # the full pipe holds up the later pages
        time.sleep(1)
        say(source, ["pin"], None)
        file += export.stdout.read()
    assert export.returncode == 0
    outlast(deadline)
    assert len(source.keys("ana")) == len(LONG) + 1
    assert target.load(file)
    missing = set(LONG) - set(target.keys("ana"))
    promise(not missing, f"the import succeeded, and the live thread lacks {len(missing)} messages")


@pytest.mark.parametrize("increments", ["--no-increments", "--lag=1s"])
def test_an_import_after_a_restore_brings_the_rest_of_a_shortened_thread(tmp_path: Path, increments: str) -> None:
    source, target = Cluster(), Cluster()
    say(source, "12", 30 * DAY)
    assert target.load(source.cli("export"))
    target.cli("backup", increments, tmp_path / "backups")
    say(source, "345", DAY)
    second = source.cli("export")
    assert target.load(second)
    assert target.keys("ana") == list("12345")
    time.sleep(3)  # for any increments to arrive
    target.stop()

    target = restored(tmp_path / "backups")
    assert target.load(second)
    keys = target.keys("ana")
    promise(keys == list("12345"), f"the import succeeded, and the live thread has only {keys}")


def test_an_old_export_undoes_no_later_shortening_of_a_thread() -> None:
    c = Cluster()
    say(c, "123", DAY)
    original = c.cli("export")
    deadline = (datetime.now(UTC) + timedelta(seconds=SOON)).isoformat()
    edited = [json.dumps(json.loads(line) | {"expires_at": deadline}) for line in original.splitlines()]
    assert c.load("\n".join(edited))
    assert datetime.fromisoformat(c.get("ana", "chats/trip/1")["expires_at"]) <= datetime.fromisoformat(deadline)
    c.load(original)
    outlast(deadline)
    promise(not c.keys("ana"), "the thread is served after its confirmed deadline")


@pytest.mark.parametrize("increments", ["--no-increments", "--lag=1s"])
def test_an_import_after_a_restore_undoes_no_shortening_of_a_thread(tmp_path: Path, increments: str) -> None:
    source, target = Cluster(), Cluster()
    say(source, "123", 30 * DAY)
    assert target.load(source.cli("export"))
    target.cli("backup", increments, tmp_path / "backups")
    source.touch("ana", "chats/trip/3", 30 * DAY)
    second = source.cli("export")
    assert target.load(second)
    time.sleep(3)  # more than two clusters' clocks may differ by
    deadline = target.touch("ana", "chats/trip/3", 2 * SOON)
    target.stop()

    target = restored(tmp_path / "backups")
    assert target.get("ana", "chats/trip/1")["expires_at"] == deadline
    target.load(second)
    outlast(deadline)
    promise(not target.keys("ana"), "the thread is served after its confirmed deadline")


def test_a_repeated_import_from_a_clock_ahead_undoes_no_later_touch() -> None:
    source, target = Cluster(start=False), Cluster()
    source.spawn = spawn_ahead(1)  # as when each clock is 500 ms off
    source.start()
    owners = (f"user{n}" for n in itertools.count())

    def touch_before_the_time_of_the_put() -> tuple[str, str, str] | None:
        owner, began = next(owners), time.monotonic()
        say(source, "123", 30 * DAY, owner)
        file = source.cli("export", "--owner", owner)
        assert target.load(file)
        deadline = target.touch(owner, "chats/trip/1", SOON)
        return (owner, file, deadline) if time.monotonic() - began < 0.9 else None

    scene = until(touch_before_the_time_of_the_put)
    assert scene
    owner, file, deadline = scene
    time.sleep(1.5)
    target.load(file)
    outlast(deadline)
    promise(not target.keys(owner), "the thread is served after its confirmed deadline")


def end_an_imported_thread(target: Cluster, source: Cluster) -> None:
    say(source, "123", SOON)
    assert target.load(source.cli("export"))
    deadline = target.touch("ana", "chats/trip/3", SOON)
    source.touch("ana", "chats/trip/3", DAY)
    outlast(deadline)
    assert not target.keys("ana")


def test_an_import_revives_no_thread_whose_deadline_was_set_here() -> None:
    end_an_imported_thread(target := Cluster(), source := Cluster())
    target.load(source.cli("export"))
    back = target.keys("ana")
    promise(not back, f"of the thread that had ended, {back} are back")


def test_a_file_whose_thread_has_ended_ends_the_whole_copy() -> None:
    source, target = Cluster(), Cluster()
    say(source, "123", 30 * DAY)
    assert target.load(source.cli("export"))
    source.erase("ana", "chats/trip/1")
    deadline = source.touch("ana", "chats/trip/3", SOON)
    second = source.cli("export")
    assert len(second.splitlines()) == 2
    outlast(deadline)
    assert target.load(second)
    left = target.keys("ana")
    promise(not left, f"the thread's latest lines have ended, and {left} is served")


def lose_an_expired_copy(target: Cluster, source: Cluster, tmp_path: Path, *flags: str) -> str:
    """Gives an older file, in which it has no deadline."""
    target.cli("backup", *flags, tmp_path / "backups")
    source.put("ana", "secret")
    older = source.cli("export")
    deadline = source.touch("ana", "secret", SOON)
    assert target.load(source.cli("export"))
    assert target.get("ana", "secret")
    outlast(deadline)
    assert not target.get("ana", "secret")
    target.stop()
    return older


@pytest.mark.parametrize("increments", ["--no-increments", "--lag=1s"])
def test_an_older_file_revives_no_expired_copy_after_a_restore(tmp_path: Path, increments: str) -> None:
    older = lose_an_expired_copy(Cluster(), Cluster(), tmp_path, increments)
    target = restored(tmp_path / "backups")
    target.load(older)
    promise(not target.get("ana", "secret"), "the memory that was seen expired is back")


def test_a_first_import_brings_nothing_that_was_saved_before_an_erase_here() -> None:
    source, target = Cluster(), Cluster()
    source.put("ana", "secret")
    time.sleep(3)  # more than two clusters' clocks may differ by
    target.erase("ana")
    time.sleep(3)
    target.load(source.cli("export"))
    promise(not target.get("ana", "secret"), "the erased owner's earlier memory is served")


def wants_the_operators_word(target: Cluster, lines: str) -> None:
    refusal = target.try_cli("import", "-", stdin=lines)
    promise(not target.keys("ana"), "what had ended is served")
    promise(refusal.returncode and "--may-revive" in refusal.stderr, "the import does not say how to go on")


def test_a_replaced_value_stays_out_after_floor_3_skipped_its_expired_replacement() -> None:
    source, target = Cluster(version=3), Cluster(version=3)
    source.put("ana", "home", "replaced")
    monday = source.cli("export")
    time.sleep(3)
    deadline = source.put("ana", "home", "expires", SOON)["expires_at"]
    tuesday = source.cli("export")
    assert tuesday
    outlast(deadline)
    assert target.load(tuesday)
    target.upgrade()
    wants_the_operators_word(target, monday)
    target.cli("import", "-", "--may-revive", stdin=monday)
    assert target.get("ana", "home")


def test_one_tenants_import_refuses_none_of_anothers() -> None:
    acmes, globexes, c = Cluster(version=2), Cluster(), Cluster()
    acmes.put("acme:ana", "note")
    globexes.put("globex:bo", "note")
    c.use_key(c.new_key("root", "admin,read"))
    acme, globex = (c.new_key(tenant, "read,write", f"--owner-prefix={tenant}:") for tenant in ("acme", "globex"))
    c.use_key(acme)
    assert c.load(acmes.cli("export"))
    c.use_key(globex)
    second = c.try_cli("import", "-", stdin=globexes.cli("export"))
    promise("conflict" not in second.stdout + second.stderr, "the second tenant's first import gets conflict")
    assert c.get("globex:bo", "note")


def tenants_keys(c: Cluster) -> list[str]:
    c.use_key(c.new_key("root", "admin,read"))
    return [c.new_key(tenant, "read,write,erase", f"--owner-prefix={tenant}:") for tenant in ("acme", "globex")]


@pytest.mark.parametrize("version", [2, None])
def test_an_owner_whom_the_source_gives_to_another_tenant_stays_erased(version: int | None) -> None:
    source, c = Cluster(version=version), Cluster()
    source.put("acme:ana", "secret")
    acme, globex = tenants_keys(c)
    c.use_key(acme)
    assert c.load(source.cli("export"))
    c.erase("acme:ana")
    source.rekey({"owner": "acme:ana"}, {"owner": "globex:ana"})
    file = source.cli("export")
    assert "globex:ana" in file
    c.use_key(globex)
    second = c.try_cli("import", "-", stdin=file)
    promise(not c.get("globex:ana", "secret"), "the erased memory is back under its owner's new name")
    assert "conflict" in second.stdout + second.stderr


def test_one_tenants_import_refuses_none_of_anothers_rekeyed_lines() -> None:
    acmes, globexes, c = Cluster(version=2), Cluster(), Cluster()
    acmes.put("acme:ana", "note")
    globexes.put("globex:bo", "notes/1")
    globexes.rekey({"namespace": ["notes"]}, {"namespace": ["archive"]})
    acme, globex = tenants_keys(c)
    c.use_key(acme)
    assert c.load(acmes.cli("export"))
    c.use_key(globex)
    second = c.try_cli("import", "-", stdin=globexes.cli("export"))
    promise("conflict" not in second.stdout + second.stderr, "the second tenant's first import gets conflict")
    assert c.get("globex:bo", "archive/1")


def test_a_cluster_at_floor_7_takes_a_rekeyed_line_of_floor_8() -> None:
    source, c = Cluster(), Cluster(version=7)
    source.put("bo", "notes/1")
    source.rekey({"namespace": ["notes"]}, {"namespace": ["archive"]})
    c.upgrade()
    assert "first_owner" in (file := source.cli("export"))
    assert c.load(file)
    assert c.get("bo", "archive/1")


def after_version_5() -> Cluster:
    c = Cluster(version=5)
    c.upgrade()
    return c


def test_after_version_5_one_tenants_import_refuses_none_of_anothers() -> None:
    acmes, globexes, c = Cluster(version=2), Cluster(), after_version_5()
    acmes.put("acme:ana", "note")
    globexes.put("globex:bo", "note")
    acme, globex = tenants_keys(c)
    c.use_key(acme)
    assert c.load(acmes.cli("export"), "--may-revive")
    c.use_key(globex)
    second = c.try_cli("import", "-", "--may-revive", stdin=globexes.cli("export"))
    promise("conflict" not in second.stdout + second.stderr, "the second tenant's first import gets conflict")
    assert c.get("globex:bo", "note")


@pytest.mark.parametrize("by_way_of_6", [False, True])
def test_an_import_revives_no_thread_that_was_extended_at_floor_5(by_way_of_6: bool) -> None:
    end_an_imported_thread(target := Cluster(version=5), source := Cluster(version=5))
    if by_way_of_6:
        target.upgrade(6)
        target.raise_store_floor(6)
    target.upgrade()
    wants_the_operators_word(target, source.cli("export"))


def test_an_older_file_revives_no_copy_that_expired_at_floor_5_after_a_restore(tmp_path: Path) -> None:
    older = lose_an_expired_copy(Cluster(version=5), Cluster(version=5), tmp_path)
    wants_the_operators_word(restored(tmp_path / "backups"), older)


def test_after_version_5_a_later_import_keeps_a_threads_order() -> None:
    source, copy = Cluster(), Cluster(version=5)
    copy.upgrade()
    for keys in "12", "3":
        for key in keys:
            source.put("ana", f"chat/{key}", ttl=3600, expires_with=["chat"])
        assert copy.load(source.cli("export"), "--may-revive")
    listed = [memory["key"] for memory in copy.call("/v1/memories/list", {"owner": "ana"})["memories"]]
    promise(listed == ["3", "2", "1"], f"the copy lists {listed}")


def test_a_cluster_that_began_at_floor_6_never_asks_about_a_line() -> None:
    source, c = Cluster(version=6), Cluster(version=6)
    source.put("ana", "first")
    assert c.load(source.cli("export"))
    source.put("ana", "second")
    lines = source.cli("export")
    c.upgrade()
    promise(c.load(lines), "the import is refused")
    assert c.keys("ana") == ["first", "second"]
