"""Pydantic AI with its conversations in Lethe. Copy LetheStore. The model is scripted, so it needs only `lethe dev`."""

import asyncio
from collections.abc import Sequence

from pydantic import TypeAdapter
from pydantic_ai import Agent, ModelMessage, ModelResponse, TextPart
from pydantic_ai.conversation import Conversation
from pydantic_ai.conversation_store import (
    ConversationConflict,
    ConversationEntry,
    ConversationRecord,
    ConversationStore,
)
from pydantic_ai.models.function import AgentInfo, FunctionModel

from lethe import AsyncLethe, AsyncThread, AsyncUser, Memory, RevisionMismatchError

RECORD, ENTRY = TypeAdapter(ConversationRecord), TypeAdapter(ConversationEntry)
UNDER = ["pydantic-ai"]
DELETED = "deleted"  # stands in for a record until its thread is cleared


class LetheStore(ConversationStore):
    """One user's conversations, under their handle's guard. Make a new one for each request, before the model's call.

    Each is a thread of entries, with its record beside them. A fork has copies, so a delete takes the whole thread.
    """

    def __init__(self, user: AsyncUser) -> None:
        self._user = user
        self._homes: dict[str | None, AsyncThread] = {}  # by the ids of entries, which come without a conversation
        self._threads: dict[str, AsyncThread] = {}

    async def read_record(self, conversation_id: str) -> ConversationRecord | None:
        return (await self._stored(conversation_id))[0]

    async def read_records(self, *, scope: str | None = None, limit: int | None = None) -> list[ConversationRecord]:
        records: list[ConversationRecord] = []
        cursor = None
        while True:  # by their records, since a thread exists only from its first message
            page = await self._user.list(UNDER, order="key", start="record", end="record ", cursor=cursor, limit=1000)
            records += (self._opened(memory) for memory in page if memory.value != DELETED)
            if not (cursor := page.cursor):
                break
        wanted = [record for record in records if scope in (None, record.scope)]
        return sorted(wanted, key=lambda record: record.updated_at, reverse=True)[:limit]

    async def read_history(self, head_id: str | None, *, limit: int | None = None) -> list[ConversationEntry]:
        if head_id is None:
            return []
        thread = self._homes[head_id]
        entries = {entry["id"]: entry for entry in await thread.messages()}
        self._homes |= dict.fromkeys(entries, thread)
        history: list[ConversationEntry] = []
        while head_id in entries and len(history) != limit:  # it ends at an entry that was erased
            history.append(ENTRY.validate_python(entries[head_id]))
            head_id = history[-1].parent_id
        return history[::-1]

    async def read_entry(self, entry_id: str) -> ConversationEntry:
        return (await self.read_history(entry_id, limit=1))[0]

    async def write_record(
        self,
        record: ConversationRecord,
        *,
        new_entries: Sequence[ConversationEntry] = (),
        expected_revision: str | None,
    ) -> None:
        thread = self._thread(record.conversation_id)
        revision = await self._revision(record.conversation_id, expected_revision)
        if expected_revision is None and record.forked_at:
            new_entries = [*await self.read_history(record.forked_at), *new_entries]
        for at in range(0, len(new_entries), 500):
            await thread.append(*(ENTRY.dump_python(entry, mode="json") for entry in new_entries[at : at + 500]))
        # If this fails, no history leads to the new entries.
        await self._put(record.conversation_id, RECORD.dump_python(record, mode="json"), revision)

    async def delete_record(self, conversation_id: str, *, expected_revision: str) -> None:
        """An erase takes no condition, so a put first keeps out later turns. If the erase fails, the thread expires."""
        await self._put(conversation_id, DELETED, await self._revision(conversation_id, expected_revision), ttl=60)
        await self._thread(conversation_id).clear()

    async def _put(self, id: str, value: object, revision: int, ttl: float | None = None) -> None:
        place = self._thread(id).namespace
        try:
            await self._user.put(place, "record", value, if_revision=revision, expires_with=place, index=False, ttl=ttl)
        except RevisionMismatchError:
            raise ConversationConflict(id) from None

    def _thread(self, id: str) -> AsyncThread:
        return self._threads.setdefault(id, self._user.thread(id, under=UNDER))

    async def _stored(self, id: str) -> tuple[ConversationRecord | None, int]:
        thread = self._thread(id)
        if not (memory := (await self._user.get(thread.namespace, "record")).memory):
            await thread.messages(0)  # so that the erase of the thread stops its first turn too
            return None, 0
        if memory.value == DELETED:
            return None, memory.revision
        return self._opened(memory), memory.revision

    def _opened(self, memory: Memory) -> ConversationRecord:
        record = RECORD.validate_python(memory.value)
        self._homes |= dict.fromkeys([record.head_id, *record.branches], self._thread(record.conversation_id))
        return record

    async def _revision(self, id: str, expected: str | None) -> int:
        record, revision = await self._stored(id)
        is_being_deleted = revision and not record
        if is_being_deleted or (record.revision if record else None) != expected:
            raise ConversationConflict(id)
        return revision


async def main() -> None:
    prompts = []

    def scripted(messages: list[ModelMessage], _: AgentInfo) -> ModelResponse:
        prompts.append(str(messages))
        return ModelResponse([TextPart("Noted.")])

    agent = Agent(FunctionModel(scripted))
    async with AsyncLethe() as lethe:

        async def turn(text: str) -> None:
            store = LetheStore(lethe.user("pydantic:ana", ttl=3600))
            conversation = await store.load("trip") or Conversation(conversation_id="trip")
            await store.save(await agent.run(text, conversation=conversation))

        await turn("I fly to Lisbon")
        await turn("Where do I fly?")
        print("Remembered:", "Lisbon" in prompts[-1])
        await lethe.clear_owner("pydantic:ana")
        await turn("Where do I fly?")
        print("After the erase:", "Lisbon" in prompts[-1])


if __name__ == "__main__":
    asyncio.run(main())
