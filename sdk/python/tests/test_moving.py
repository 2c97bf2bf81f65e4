"""Runs the recipes in docs/guide/moving.md, as they are printed there."""

import os
import re
import shutil
import subprocess
import tempfile
from datetime import UTC, datetime, timedelta
from pathlib import Path
from types import SimpleNamespace

import pytest

from lethe.langgraph import LetheStore


def recipe(language):
    page = (Path(__file__).parents[3] / "docs/guide/moving.md").read_text()
    [code] = re.findall(rf"^```{language}\n(.*?)^```", page, re.M | re.S)
    return code


def embed(text):
    return [text.count("tea"), text.count("cat"), text.count("dog")]


@pytest.fixture(scope="module")
def postgres():
    """A server of the test's own, on a socket in its directory, in a time zone that is ahead of UTC."""
    user = "postgres" if os.geteuid() == 0 else None  # it refuses to run as root
    with tempfile.TemporaryDirectory() as directory:

        def run(*command):
            subprocess.run(command, check=True, user=user, cwd=directory, stdout=subprocess.DEVNULL)

        if user:
            shutil.chown(directory, user)
        run("initdb", "--pgdata=data", "--username=test", "--auth=trust", "--no-sync")
        run("pg_ctl", "start", "--pgdata=data", "--log=log", f"--options=-h '' -k {directory} -c timezone=Asia/Tokyo")
        yield f"postgresql:///postgres?host={directory}&user=test"
        run("pg_ctl", "stop", "--pgdata=data", "--mode=immediate")


@pytest.fixture
def copy_rows(postgres, endpoint):
    def copy(sql):
        tables = """DROP TABLE IF EXISTS store, store_vectors;
            CREATE TABLE store (prefix text, key text, value jsonb, expires_at timestamptz,
                                updated_at timestamptz DEFAULT clock_timestamp(),
                                created_at timestamptz DEFAULT now(), ttl_minutes int);"""
        subprocess.run(["psql", postgres, "--quiet", "--command", tables + sql], check=True)
        env = os.environ | {"DB_URI": postgres, "LETHE_ENDPOINT": endpoint}
        subprocess.run(["bash", "-o", "pipefail", "-c", recipe("sh")], check=True, env=env)

    return copy


def test_postgres_rows_keep_their_deadlines(copy_rows, other, owner):
    deadlines = {"none": "NULL", "late": "'9999-12-31 20:00Z'", "far": "'12000-01-01Z'", "endless": "'infinity'"}
    rows = [f"('memories.{owner}.a', '{key}', '{{}}', {at})" for key, at in (deadlines | {"past": "now()"}).items()]
    copy_rows(f"INSERT INTO store VALUES {','.join(rows)}")
    last = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)
    assert [(memory.key, memory.expires_at) for memory in other.list(owner, ["memories", "{owner}", "a"])] == [
        ("endless", last),
        ("far", last),
        ("late", datetime(9999, 12, 31, 20, tzinfo=UTC)),
        ("none", None),
    ]


def test_postgres_rows_keep_the_lifetime_that_a_read_gives(copy_rows, other, owner):
    written = "now() - interval '40 days'"
    copy_rows(f"""INSERT INTO store VALUES
        ('memories.{owner}', 'k', '{{}}', now() + interval '1 hour', {written}, {written}, 30 * 24 * 60)""")
    renewed = other.get(owner, ["memories", "{owner}"], "k", refresh_ttl=True).memory
    assert renewed.expires_at - renewed.updated_at > timedelta(days=69)


def test_postgres_rows_are_found_by_an_indexed_search(copy_rows, other, owner):
    # The column is text, in the form in which pgvector prints a vector.
    vectors = [("both", "[1,0,0]"), ("both", "[0,1,0]"), ("dog", "[0,0,0]"), ("dog", "[0,0,1e-05]")]
    copy_rows(f"""
        INSERT INTO store SELECT 'memories.{owner}', unnest(ARRAY['both', 'dog', 'unindexed']), '{{}}';
        CREATE TABLE store_vectors (prefix text, key text, embedding text);
        INSERT INTO store_vectors VALUES {",".join(str((f"memories.{owner}", *each)) for each in vectors)}""")
    store = LetheStore(other, owner="memories/{owner}", index={"dims": 3, "embed": lambda texts: [*map(embed, texts)]})
    for query, best in {"tea": "both", "cat": "both", "dog": "dog"}.items():
        hits = store.search(("memories", owner), query=query)
        assert (hits[0].key, hits[0].score, len(hits)) == (best, pytest.approx(1), 2)
    assert store.get(("memories", owner), "unindexed")


@pytest.mark.parametrize("has_index", [False, True])
def test_postgres_rows_outside_the_index_stay_out(copy_rows, other, owner, has_index):
    vectors = f"CREATE TABLE store_vectors AS SELECT 'memories.{owner}' prefix, 'in' AS key, '[1,0,0]' embedding"
    rows = f"""INSERT INTO store SELECT 'memories.{owner}', unnest(ARRAY['in', 'out']), '{{"text": "card"}}';"""
    copy_rows(rows + vectors * has_index)
    assert {hit.key for hit in other.search(owner, query="card")} == ({"in"} if has_index else {"in", "out"})


def test_mem0_memories_keep_their_text_metadata_and_last_day(other, owner):
    items = [
        {"id": "far", "memory": "likes tea", "expiration_date": "9999-12-31", "created_at": "2026-01-01T09:00+09:00"},
        {"id": "texted", "memory": "has a cat", "metadata": {"text": "a note"}, "created_at": "2026-01-01T01:00Z"},
        {"id": "past", "memory": "had a dog", "expiration_date": "2020-01-01", "created_at": "2019-01-01T00:00Z"},
    ]
    items[0] |= (speaker := {"role": "assistant", "actor_id": "bob", "attributed_to": "assistant"})

    def get_all(*, filters, top_k, show_expired):
        """Stands in for mem0's, whose package would bring a vector database and a model's client."""
        return {"results": [{"updated_at": None, **filters, **item} for item in items[:top_k]]}

    memory = SimpleNamespace(get_all=get_all, embedding_model=SimpleNamespace(embed=lambda text, _: embed(text)))
    exec(recipe("python"), scope := {})
    with pytest.raises(ValueError, match="raise most"):
        scope["copy_user"](memory, other, owner, most=3)
    scope["copy_user"](memory, other, owner)
    assert [(copy.key, copy.value, copy.expires_at) for copy in other.list(owner)] == [
        ("texted", {"text": "has a cat", "metadata": {"text": "a note"}}, None),
        ("far", {"text": "likes tea", "metadata": {}, **speaker}, datetime.max.replace(tzinfo=UTC)),
    ]
    assert [hit.key for hit in other.search(owner, embedding=embed("tea"))] == ["far", "texted"]
