# The checker excused too many refusals for names

**How it showed.** Below floor 4, the simulator and the drill took nearly any refusal of a policy or a re-key that had a re-key near it. An erase by a retired owner's name was excused after any move
near its namespace. A policy that was asked for below floor 3 could go by either rule for ever. And harsh seed 1000414043 was a false alarm: version 2 had given a withdrawn name to other records,
the name showed nothing, and the erase would have left the record that had it before.

**Fix.** The checker tries each refusal in its own model, and counts it by its cause (`check/admissions.go`, `check/doubts.go`). A policy is bound by the first call that can take effect from floor 3 on.

**What that found.** The rules were held against the store's in 30,000 histories of the workload. At floor 2 the store refused policies and re-keys although no record had left the policy's namespace,
as after `chat` to `chat/v1` and then to `chat/v2` for some owners. `Forgets` now asks for that.

**Not exact.** The checker has no census, so it excuses a refusal wherever one could go wrong. Had the store refused the policies that it accepts, about 1 in 80 of those would have been excused, and 1 in 30 of the
re-keys beside a waiting policy. In one history the store refused, for no cause that the checker knows, to undo a nesting at floor 2 under a policy on the nested namespace.

**The oracle's false alarm 95001199.** Re-keys had nested the only live names four labels deep, and its search went to three. It now also takes names forward.

**Tests.** `internal/verify/check/doubts_test.go`.
