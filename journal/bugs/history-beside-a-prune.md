# Beside a prune, the history of a live thread was empty

**Found by** a tester of the clients.

**How it showed.** With a prune after each turn, 17 to 26 of 100 histories were empty.

**Cause.** A turn and a prune emptied all the heads on a listing's page, and it never looked for later ones.

**Fix.** A listing starts over if a head has gone before it has given any.

**Tests.** `test_a_history_beside_a_prune_is_not_empty`.
