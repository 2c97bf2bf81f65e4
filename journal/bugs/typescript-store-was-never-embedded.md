# A gateway never embedded the TypeScript store's puts

**How it showed.** The author of the fix for [computed embeddings](computed-embeddings-count-nowhere.md) saw the TypeScript test pass without its fix, where the Python one failed.

**Cause.** That store sends `more_embeddings: []`, and the gateway embedded a put only if the field was absent. Such items were found only by their text.

**Fix.** An empty list is no embedding. This also mends packages that are already installed.

**Cost.** These puts now go to the embedding endpoint, and wait for it, as all others do. Earlier items stay as they are.

**Test.** `TestAnEmptyListOfMoreEmbeddingsIsNone`.
