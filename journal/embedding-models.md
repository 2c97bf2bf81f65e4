# Telling two models' embeddings apart

## The problem

A search compared any two embeddings of one size. After a change of models it ranked at random, with scores that looked right: `golf` came first for `tea`, with a score of 1.

## Options

| Option | Verdict |
|---|---|
| One model for the cluster, kept by the control group | Owners change models one at a time, and a cluster may serve several apps. |
| A field of the row | Every codec, backup, snapshot and import would need it. |
| A hash of the name after the floats | The refusal could not name the other model, and an export could not be edited. |
| **The name after the floats** | Chosen. All that carries a vector carries it unchanged, for five bytes and the name. |

An embedding without a name compares with any, since all that earlier versions stored has none.

## Details that took a second try

- A node of version 6 refuses the new form as a float that is no number. So the session drops the name [while the floor is 6](bugs/models-need-the-control-group.md). The request's fingerprint leaves it out, or a retry across the raise would be a conflict.
- The index keeps embeddings in blocks. A block for each change of name would cost 50 KB for each put where callers with and without a name take turns. So parts without a name share a block with named ones.
- The stores do not guess a name from an embedder's attributes. A wrong guess refuses searches that were right.
