"""Embeddings of two models of one size are not compared."""

import math
from uuid import uuid4

import pytest

from lethe import InvalidRequestError
from lethe.langgraph import LetheStore


def test_a_search_by_another_model_is_refused(endpoint: str) -> None:
    def store_of(model: str, tea: list[float]) -> LetheStore:
        def embed(texts: list[str]) -> list[list[float]]:
            return [tea if "tea" in text else tea[::-1] for text in texts]

        return LetheStore(
            endpoint,
            owner="{owner}",
            ttl={"default_ttl": math.inf},
            index={"dims": 2, "embed": embed},
            embedding_model=model,
        )

    first, second, namespace = store_of("first", [1.0, 0.0]), store_of("second", [0.0, 1.0]), (str(uuid4()),)
    for topic in "tea", "golf":
        first.put(namespace, topic, {"text": topic})
    assert first.search(namespace, query="tea")[0].key == "tea"
    with pytest.raises(InvalidRequestError, match=r"second.*first"):
        second.search(namespace, query="tea")
