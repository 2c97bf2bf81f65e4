"""The examples that an app copies, beside their frameworks' own stores. The frameworks are imported late."""

import random

import pytest
from test_adapters import on_a_loop
from turns import example


@pytest.mark.parametrize("seed", range(3))
def test_random_commands_leave_the_files_that_anthropics_own_tool_leaves(other, owner, tmp_path, seed):
    from anthropic.lib.tools import ToolError
    from anthropic.lib.tools._beta_builtin_memory_tool import BetaLocalFilesystemMemoryTool

    def run(tool, command):
        try:
            tool.call(command)
        except ToolError:
            return False
        return True

    rng, reference = random.Random(seed), BetaLocalFilesystemMemoryTool(str(tmp_path))
    files = ["/memories/a", "/memories/b", "/memories/folder/a"]
    for step in range(-1, 60):
        path, new_path = rng.choice(files), rng.choice([*files, "/memories/folder"])
        command = rng.choice(
            [
                {"command": "create", "path": new_path, "file_text": f"text {step}"},
                {"command": "str_replace", "path": path, "old_str": "text", "new_str": f"text {step}"},
                {"command": "rename", "old_path": path, "new_path": new_path},
                {"command": "delete", "path": path},
            ]
        )
        if step < 0:  # a folder exists here only while it has a file
            command = {"command": "create", "path": "/memories/folder/kept", "file_text": ""}
        tool = example("anthropic").LetheMemoryTool(other.user(owner, ttl=600))
        assert run(tool, command) == run(reference, command), command
        on_disk = {each.relative_to(tmp_path).parts: each.read_text() for each in tmp_path.rglob("*") if each.is_file()}
        assert {(*each.namespace, each.key): each.value for each in other.all(owner)} == on_disk


@pytest.mark.parametrize("seed", range(3))
def test_random_calls_give_what_pydantic_ais_own_store_gives(endpoint, other, owner, seed):
    from pydantic_ai import Agent
    from pydantic_ai.conversation import Conversation
    from pydantic_ai.conversation_store import InMemoryConversationStore
    from pydantic_ai.models.test import TestModel

    async def call(store, rng):
        loaded = await store.load(id := rng.choice("abcd"))
        match rng.choice(["turn", "turn", "save", "branch", "delete"]):
            case "turn":
                conversation = loaded or Conversation(conversation_id=id)
                await store.save(await Agent(TestModel()).run("Hi", conversation=conversation))
            case "save" if not loaded:
                await store.save(Conversation(conversation_id=id))
            case "branch" if loaded and loaded.messages:
                await store.branch(id, at=len(loaded.messages) - 2, expected_revision=loaded.revision)
            case "delete" if loaded:
                await store.delete(id)
        ids = [each.conversation_id for each in await store.list_conversations(limit=rng.choice([None, 1, 2]))]
        return [(id, len((await store.load(id)).messages)) for id in ids]

    async def calls(lethe, other, owner):
        reference, ours, theirs = InMemoryConversationStore(), random.Random(seed), random.Random(seed)
        for _ in range(40):
            store = example("pydantic_ai").LetheStore(lethe.user(owner, ttl=600))
            assert await call(store, ours) == await call(reference, theirs)

    on_a_loop(calls)(endpoint, other, owner)


@on_a_loop
async def test_pydantic_ais_delete_takes_no_newer_turn(lethe, other, owner):
    from pydantic_ai import Agent
    from pydantic_ai.conversation import Conversation
    from pydantic_ai.conversation_store import ConversationConflict
    from pydantic_ai.models.test import TestModel

    def store():
        return example("pydantic_ai").LetheStore(lethe.user(owner, ttl=600))

    async def turn():
        mine = store()
        conversation = await mine.load("trip") or Conversation(conversation_id="trip")
        await mine.save(await Agent(TestModel()).run("Hi", conversation=conversation))

    async def clear_after_a_turn():
        with pytest.raises(ConversationConflict):
            await turn()
        assert not await store().list_conversations()
        await clear()

    await turn()
    thread = (deleter := store())._thread("trip")
    clear, thread.clear = thread.clear, clear_after_a_turn
    await deleter.delete("trip")
    assert not other.list(owner)
    await turn()
