# A gateway's embeddings took it past its memory, and a store's batch past its size

**How it showed.** A tester of the clients sent batches of 1,000 short puts from 20 callers to a gateway of 256 MB that embeds. It reached 403 MiB.
With 3,072 dimensions, a LangGraph store's batch of 700 short puts got `too_large`, with no word of the embeddings.

**Cause.** A request was counted by its body, before megabytes of embeddings were added. The stores split writes only if their own body was too large.

**Fix.** Before it asks the endpoint for over 64 KiB, going by the model's last embedding, a request queues for a share of memory. The refusal of a request that is too large
names the computed embeddings, and the stores split on that. A plain batch is atomic, so it is still refused; the limits now say so.

**Result.** The 20 callers reach 188 MiB, against 296 in a run of the old binary just after it. None was refused, and 24 batches were saved, against 20. The store saves its 700 puts.

**Cost.** At 256 MB, two such batches are embedded at a time, and ten by default. One that has waited 30 s gets `overloaded`. A batch that is split is embedded again.

**Tests.** `TestManyEmbeddingsWaitForMemory`, `test_writes_go_in_parts_if_the_gateways_embeddings_are_too_much`, `writes go in parts if the gateway's embeddings are too much`.
