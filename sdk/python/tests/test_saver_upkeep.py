"""Copies and prunes beside what else may happen to a thread."""

import math
import subprocess
import time

import pytest
from conftest import dev
from test_saver import chat, on, saver_on, say, texts
from test_saver_rules import by, lethe, lost_now

from lethe import Put

ONE = "--nodes=1", "--shards=1"
TRIP = on("ana/trip")
SOON = 10  # seconds that outlast a prune and a turn


def test_a_copy_frees_no_memory_from_its_source(saver, other, owner):
    chat().compile(checkpointer=saver).invoke(say("hi"), on(f"{owner}/trip"))
    notes = "checkpoints", "{owner}/trip", "notes"
    other.put(owner, ["facts"], "health", {"text": "secret"}, ttl=60)
    other.put(owner, notes, "summary", {"text": "secret"}, ttl=60, derived_from=[(["facts"], "health")])
    other.put(owner, notes, "title", "no object", ttl=60)
    saver.copy_thread(f"{owner}/trip", f"{owner}/copy")
    other.erase_key(owner, ["facts"], "health")
    assert not any("secret" in str(each.value) for each in other.all(owner))
    assert texts(saver.get(on(f"{owner}/copy"))["channel_values"])[0] == "hi"


def graph_on(cluster, seconds=math.inf):
    return chat().compile(checkpointer=saver_on(cluster.endpoints[0], ttl={"default_ttl": seconds / 60}))


def said_in(cluster):
    with (graph := graph_on(cluster)).checkpointer:
        return texts(graph.get_state(TRIP).values)[::2]


def turn(cluster, text, seconds=math.inf, *, then_prune=False):
    with (graph := graph_on(cluster, seconds)).checkpointer as saver:
        graph.invoke(say(text), TRIP)
        if then_prune:
            saver.prune(["ana/trip"])


@pytest.mark.parametrize(("at_the_prune", "later", "left"), [(math.inf, 1, []), (3, math.inf, ["first"])])
def test_a_restore_to_before_a_prune_goes_by_the_threads_deadline(tmp_path, at_the_prune, later, left):
    with dev(tmp_path / "old", *ONE) as old:
        turn(old, "first")
        lethe(old, "backup", "--no-increments", tmp_path / "backups")
        turn(old, "second", at_the_prune, then_prune=True)
        turn(old, "third", later)
        time.sleep(min(at_the_prune, later) + 1)
        lost_at = lost_now()
    with dev(tmp_path / "new", *ONE) as new:
        lethe(new, "restore", tmp_path / "backups", lost_at)
        assert said_in(new) == left


def test_an_export_beside_a_prune_has_the_conversation(tmp_path):
    with dev(tmp_path / "old", *ONE) as old, saver_on(old.endpoints[0]) as saver:
        saver.client.batch("ana", [Put(["notes"], str(n), "x" * 1000, ttl=600) for n in range(150)])  # to fill the pipe
        turn(old, "first")
        with subprocess.Popen(["lethe", "export", f"--endpoint={old.endpoints[0]}"], stdout=subprocess.PIPE) as export:
            lines = export.stdout.readline()
            turn(old, "second", then_prune=True)
            saver.client.erase_key("ana", ["notes"], "0")  # so that it gets its lines again
            time.sleep(1)
            (tmp_path / "export").write_bytes(lines + export.stdout.read())
    with dev(tmp_path / "new", *ONE) as new:
        lethe(new, "import", tmp_path / "export")
        assert said_in(new)[:1] == ["first"]


def test_a_restore_repeats_the_delete_of_a_run_pruned_long_before(tmp_path):
    with dev(tmp_path / "old", *ONE) as old:
        turn(old, "first")
        with (graph := graph_on(old)).checkpointer:
            graph.invoke(say("secret"), by("run"))
        lethe(old, "backup", "--no-increments", tmp_path / "backups")
        turn(old, "third", SOON, then_prune=True)
        turn(old, "fourth")
        time.sleep(SOON + 1)
        with saver_on(old.endpoints[0], scan_owners=1) as saver:
            saver.delete_for_runs(["run"])
        lost_at = lost_now()
    with dev(tmp_path / "new", *ONE) as new:
        lethe(new, "restore", tmp_path / "backups", lost_at)
        assert said_in(new) == ["first"]
