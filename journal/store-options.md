# What a LangGraph store does with an unclear setting

Three settings each had two meanings, and the store took one in silence. Each was reproduced on `lethe dev`. None of the choices rests on a timing.

## `*` in a template

`memories/*/{owner}` is right where `*` is one user's assistants. Where it is tenants, an erase of acme's user 42 took beta's too.

| Option | Outcome |
|---|---|
| Make `*` a part of the owner | What is stored would no longer be found, with no error |
| Refuse `*` everywhere | Breaks `{owner}/*/notes`, whose users gain nothing |
| Refuse it before the owner, and spell both meanings | Chosen. `{any}` stores exactly what `*` did. |

The first sketch of a joined owner was `memories/{owner}/{owner}`, stored with placeholders like a whole owner. A shard notices an erase or a policy that spells out
a label only if that label is the owner's whole name. So an erase of `memories/acme/42`, or a policy on the tenant `memories/acme`, would have succeeded and covered nothing.
The parts are therefore stored as they are, and the spelling avoids `{owner}`. The price: one policy covers all tenants only by a label before the parts, and a rename of such an owner does not move the labels.

## `ttl=None`

LangGraph documents it as "no expiry". Its batching wrapper sends it in a `PutOp` for a put that names no `ttl`, and an older server is reported to pass it to `aput`.

| Option | Outcome |
|---|---|
| Keep "until erased", and warn | The default is still defeated |
| Always the default | A documented `put(ttl=None)` would lose its item later, in silence |
| Always refuse | No graph behind the wrapper could save, nor any bare `PutOp` |
| The default for a `PutOp`, a refusal for `put` | Built in `84c2d3a1`, and undone. The released docs say that a bare `PutOp` is kept, so its item would have expired with no error. |
| Refuse until `ttl_none` says which | Chosen. Nothing is lost or kept in silence, and either kind of user changes one line. |

TypeScript tells `undefined` from `null`, and needed no change.

## Embeddings of two sizes

| Option | Outcome |
|---|---|
| Refuse the put | Needs a size for each owner in the log, and forbids a model for each namespace |
| Count the memories left out, in the reply | A LangGraph search has no place for it, so its callers would still not know |
| Refuse the search | Chosen for a search by embedding alone. It also deleted the second scan that looked for a size. |

A fused search still runs, and ranks the others by their text. A gateway that embeds fuses every query, so a refusal would leave its MCP users no search at all while a model is changed.
Two models of one size cannot be told apart.
