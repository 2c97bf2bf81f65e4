"""Anthropic's memory tool on Lethe. Copy LetheMemoryTool. The model is scripted, so it needs only `lethe dev`."""

import json
from collections.abc import Callable
from typing import Any

import httpx2
from anthropic import Anthropic
from anthropic.lib.tools import BetaAbstractMemoryTool, ToolError
from anthropic.types import beta

from lethe import Check, EraseKey, Lethe, Memory, Put, RevisionMismatchError, User


class LetheMemoryTool(BetaAbstractMemoryTool):
    """One user's files, under their handle's guard. Make a new one for each request.

    A file is a record, and its folders are the namespace. After an erase, the model gets an error for each save.
    """

    def __init__(self, user: User) -> None:
        super().__init__()
        self._user = user

    def view(self, command: beta.BetaMemoryTool20250818ViewCommand) -> str:
        files = self._files(labels := labels_of(command.path))
        if len(files) != 1 or (*files[0].namespace, files[0].key) != labels:
            return (
                "\n".join(sorted(f"{len(each.value)}\t/{'/'.join(each.namespace)}/{each.key}" for each in files))
                or "Empty."
            )
        lines = [f"{number}\t{line}" for number, line in enumerate(files[0].value.split("\n"), 1)]
        first, last = command.view_range or (1, -1)
        return "\n".join(lines[max(first, 1) - 1 : None if last == -1 else last])

    def create(self, command: beta.BetaMemoryTool20250818CreateCommand) -> str:
        self._refuse_folder(labels := labels_of(command.path))
        self._write(Put(*name_of(labels), command.file_text, if_revision=0))
        return "Created."

    def str_replace(self, command: beta.BetaMemoryTool20250818StrReplaceCommand) -> str:
        file = self._file(command.path)
        if (count := file.value.count(command.old_str)) != 1:
            raise ToolError(f"old_str must occur once, and occurs {count} times.")
        return self._edit(file, file.value.replace(command.old_str, command.new_str or ""))

    def insert(self, command: beta.BetaMemoryTool20250818InsertCommand) -> str:
        file = self._file(command.path)
        lines = file.value.split("\n")
        if not 0 <= command.insert_line <= len(lines):
            raise ToolError(f"insert_line must be from 0 to {len(lines)}.")
        lines.insert(command.insert_line, command.insert_text.removesuffix("\n"))
        return self._edit(file, "\n".join(lines))

    def delete(self, command: beta.BetaMemoryTool20250818DeleteCommand) -> str:
        self._write(*(EraseKey(each.namespace, each.key) for each in self._files(labels_of(command.path))))
        return "Deleted."

    def rename(self, command: beta.BetaMemoryTool20250818RenameCommand) -> str:
        old, new = labels_of(command.old_path), labels_of(command.new_path)
        self._refuse_folder(new)
        ops: list[Check | Put | EraseKey] = []
        for file in self._files(old):
            name, moved = (file.namespace, file.key), name_of(new + (*file.namespace, file.key)[len(old) :])
            ops += Check(*name, if_revision=file.revision), Put(*moved, file.value, if_revision=0), EraseKey(*name)
        self._write(*ops)
        return "Renamed."

    def _file(self, path: str) -> Memory:
        if not (file := self._user.get(*name_of(labels_of(path))).memory):
            raise ToolError(f"There is no file {path}.")
        return file

    def _files(self, labels: tuple[str, ...]) -> list[Memory]:
        """Gives the file of that name, or else those in that folder."""
        if len(labels) > 1 and (file := self._user.get(*name_of(labels)).memory):
            return [file]
        page = self._user.list(labels, limit=1000)
        if page.cursor:
            raise ToolError("The folder is too large. Name a folder or a file within it.")
        if not page and len(labels) > 1:
            raise ToolError("There is no such file or folder.")
        return page.memories

    def _refuse_folder(self, labels: tuple[str, ...]) -> None:
        if self._user.list(labels, limit=1):
            raise ToolError("A folder has that name.")

    def _edit(self, file: Memory, text: str) -> str:
        self._write(Put(file.namespace, file.key, text, if_revision=file.revision))
        return "Edited."

    def _write(self, *ops: Check | Put | EraseKey) -> None:
        try:
            if ops:
                self._user.batch(ops)
        except RevisionMismatchError:
            raise ToolError("The file has just changed, or the new name is taken.") from None


def labels_of(path: str) -> tuple[str, ...]:
    labels = tuple(label for label in path.split("/") if label)
    if labels[:1] != ("memories",) or {".", ".."} & {*labels}:
        raise ToolError("A path must lie within /memories.")
    return labels


def name_of(labels: tuple[str, ...]) -> tuple[tuple[str, ...], str]:
    if len(labels) < 2:
        raise ToolError("/memories is a folder.")
    return labels[:-1], labels[-1]


def scripted(command_for: Callable[[list[Any]], dict[str, Any] | None]) -> Anthropic:
    """Gives a client that calls no host. Its model sends the command for the messages so far, or else ends."""

    def answer(request: httpx2.Request) -> httpx2.Response:
        command = command_for(json.loads(request.content)["messages"])
        block = {"type": "tool_use", "id": "1", "name": "memory", "input": command}
        content, reason = (block, "tool_use") if command else ({"type": "text", "text": "Done."}, "end_turn")
        return httpx2.Response(
            200, json={"role": "assistant", "content": [content], "stop_reason": reason, "usage": {}}
        )

    return Anthropic(api_key="none", http_client=httpx2.Client(transport=httpx2.MockTransport(answer)))


def main() -> None:
    prompts = []
    with Lethe() as lethe:

        def turn(text: str, command: dict[str, Any]) -> None:
            def model(messages: list[Any]) -> dict[str, Any] | None:
                prompts.append(str(messages))
                return command if len(messages) == 1 else None

            tool = LetheMemoryTool(lethe.user("anthropic:ana", ttl=30 * 86400))
            scripted(model).beta.messages.tool_runner(
                model="scripted", max_tokens=100, messages=[{"role": "user", "content": text}], tools=[tool]
            ).until_done()

        turn("I fly to Lisbon", {"command": "create", "path": "/memories/trip.md", "file_text": "Flies to Lisbon"})
        turn("Where do I fly?", {"command": "view", "path": "/memories/trip.md"})
        print("Remembered:", "Lisbon" in prompts[-1])
        lethe.clear_owner("anthropic:ana")
        turn("Where do I fly?", {"command": "view", "path": "/memories/trip.md"})
        print("After the erase:", "Lisbon" in prompts[-1])


if __name__ == "__main__":
    main()
