# Text search

The goal was recall@10 of 0.62 on LoCoMo with no model, by methods that suit any memories, and no dead record may sway a
score. Options were tried in a Python model of the ranking and chosen on the first four conversations. The last three
were printed beside them, and decided nothing.

| Option | First four | Last three |
|---|---|---|
| BM25 (k1 1.2, b 0.75), English stems | 0.605 | 0.605 |
| Without the query's function words | 0.644 | 0.648 |
| **And k1 0.9, b 0.4** | **0.655** | **0.655** |
| The choice, with function words at a fifth of their weight | 0.663 | 0.655 |
| The choice, with irregular forms (went, go) | 0.660 | 0.653 |
| With those, and a bonus for adjacent query words | 0.664 | 0.657 |
| With those forms, and a quarter of the better neighbour's score added to each match | 0.703 | 0.698 |
| The same with half | 0.727 | 0.735 |

Function words matter because questions are matched against statements, where "what" and "did" are rare and so weigh much.
Keeping them at a low weight makes nearly every memory a hit. Irregular forms and adjacency are within the noise.

Neighbours, the memories written just before and after, gain the most: an answer often follows the turn that has the
question's words. With the turns shuffled a quarter costs 0.002 and half costs 0.018. It was left out because the order of
writes is no part of what a memory says: a touch or a parallel import would change a ranking. It is the first thing to try
as an option for namespaces that hold a conversation.

## Fusion

With all-MiniLM-L6-v2, which alone gets 0.414 and 0.429:

| Option | First four | Last three |
|---|---|---|
| Reciprocal ranks (k = 60), the usual choice | 0.585 | 0.610 |
| Sum of z-scores | 0.698 | 0.693 |
| Scores scaled to 0-1, text weighing 0.3, 0.4, 0.6 | 0.656, 0.704, 0.693 | 0.670, 0.694, 0.693 |
| **The same at 0.5** | **0.708** | **0.697** |

Reciprocal ranks are worse than text alone: they give the weaker ranking an equal say even where text has a clear winner.

## No index

An index of words has to be written at each put and purged with its row, and its counts include rows that have expired
or been erased but not yet swept. Exact scores would still need every row's fate and length. None was built or measured.
A scan has none of these problems, and these made it quick enough:

- Most words are ruled out by their first two letters, before any folding or stemming. Doing the same for other scripts,
  and skipping normalization where it changes nothing, took 3,000 Cyrillic or Han values from 16-18 ms to about 10. Latin
  takes 3 to 4.
- One loop for each kind of script: 64 bytes of ASCII at a time, characters of two and three bytes decoded in line, and
  a second letter in the sieve for other alphabets. `BenchmarkText`, one run each on a busy machine: Latin 2.2 to 1.9 ms,
  Cyrillic 9.2 to 5.6, Han 8.9 to 4.2. A cache of each record's words was not built: it would not help a first search, and
  would keep words after their record. A test against a plain count found that folding Cherokee twice changes it again.
- A score needs the whole selection's counts, so the first version scanned a huge owner twice, in 2.1, 3.9 and 3.8 s for a
  million rows. Now weak matches are dropped on the way, under a ceiling that shows at the end whether a second scan is
  needed. `docs/guide/search.md` has today's figures. The machine was overloaded for both, so they do not give a ratio.

A batch that searched and wrote used to rehearse its search as its entry was applied, to refuse a reply that would be too
large. With text that would have tied the log's meaning to a binary's Unicode tables, so no search is ranked there now.

## A put that is retried without an id

LangGraph's JS client can repeat a put after an erase. A gateway cannot know, since the tries may reach different ones.
Refusing every put to a name just erased would break delete-then-put. Comparing with the erased row fails for wide erases,
whose rows are swept at once, and for a row that was overwritten first. So the shard remembers a keyed hash of each such
put beside the request ids, and looks for an erase since then in the evidence that it keeps anyway.
