"""mem0 with all its data in Lethe. The model and the embedder are scripted, so it needs only `lethe dev`."""

import json
import os
import zlib
from typing import Any

os.environ["MEM0_TELEMETRY"] = "False"  # which mem0 reads as it is imported

from lethe import Lethe
from lethe.mem0 import LetheMemory

# Nothing calls these, since they are replaced.
CONFIG = {part: {"provider": "openai", "config": {"api_key": "none"}} for part in ("llm", "embedder")}


class Scripted:
    """Extracts the facts that it is told to, and embeds a text by the hashes of its words."""

    def __init__(self, *facts: str) -> None:
        self.facts, self.prompt = facts, ""

    def generate_response(self, messages: list[dict[str, str]], **_: Any) -> str:
        self.prompt = messages[-1]["content"]
        return json.dumps({"memory": [{"text": fact} for fact in self.facts]})

    def embed(self, text: str, _: str | None = None) -> list[float]:
        vector = [0.01] * 384
        for word in text.lower().split():
            vector[zlib.crc32(word.strip(".?").encode()) % len(vector)] += 1
        return vector

    def embed_batch(self, texts: list[str], _: str | None = None) -> list[list[float]]:
        return [self.embed(text) for text in texts]


def main() -> None:
    memories = LetheMemory.from_config(CONFIG)  # one for the process
    memories.embedding_model = Scripted()
    with Lethe() as lethe:

        def turn(text: str, *facts: str) -> str:
            memories.llm = model = Scripted(*facts)
            memory = memories.of(lethe.user("mem0:ana", ttl=30 * 86400), user_id="ana")  # one for each request
            recalled = memory.search(text, filters={"user_id": "ana"})
            memory.add(text, user_id="ana")
            return f"{recalled} {model.prompt}"

        turn("I fly to Lisbon", "Will fly to Lisbon")
        print("Remembered:", "Will fly to Lisbon" in turn("Where do I fly?"))
        lethe.clear_owner("mem0:ana")
        print("After the erase:", "Lisbon" in turn("Where do I fly?"))


if __name__ == "__main__":
    main()
