# Remembering a refusal that only the leader can give

## The problem

Some checks run only on the leader, so that applying stays dull. A refusal that the log does not remember lets a late copy of the request pass later.
Version 6 logged an impossible put under the request's id. That had three faults:

- Each code needed a put that applying would refuse in its own words, and there were five. Any other code was forgotten.
- The entry held the owner's name.
- A new check had to borrow one of those codes.

## Options

| Option | Verdict |
|---|---|
| The leader decides every write, and logs its changes | A trial of it confirmed a purge while the value was still stored, since much code relies on an entry's time. A touch would log its whole value. |
| Log the refusal with its message | Messages quote names, which would outlive an erase in the log and in the remembered outcome. |
| **Log the place, the id and the code** | Chosen. Applying does not interpret the code, and the words for a repeat are added when it is answered. So neither needs a version. |

## What the entry must notice

Without the owner's name, applying cannot route the request again. So the entry has the era of the names that led to its place. If that has changed, the place has left the shard, or the id has an outcome by then,
the entry stores nothing. The caller gets `unavailable`, and its retry is judged anew.

`unavailable` and `overloaded` are never logged, since clients retry them under the same id.

The impossible put stays for floor 6, in `shard/refusal_floor6.go`.
