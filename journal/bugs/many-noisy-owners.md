# Many noisy owners under one key got its quiet owners refused

**Found by** the simulator, whose flood was then cut from seven owners to three.

**Cause.** An owner could hold an eighth of what its key could, so about eight of them used up the key's share of a node's memory. Two keys did the same to a shard's share.
A gate's queue had the same rule. And a flooded socket shed all of a key's calls unless one owner sent most of them.

**Fix.** A party's share is a part of what its siblings leave of their parent's. A lone party has as much as before, and a crowd leaves room for one who holds less than they do.
A socket's shedding spares owners who send under half of the average.

**Tests.** `TestManyNoisyOwnersOfAShardLeaveRoomForAQuietOne`, `TestManyNoisyOwnersLeaveAQuietOneAPlaceInTheQueue`, and `TestASieveShortensAFloodedSocketAtTheFloodsCost`. The simulator's flood has seven owners again.

**Large batches still did it,** as 2 of 13,000 harsh seeds showed. Each owner's last request could pass its share, and seven such used up their key's.

- Beside other owners, only an owner's first request may now pass its share.
- First requests can be large enough by themselves. So each shard has a reserve of an eighth of what is free, for bulk calls of owners who hold nothing. The shares in that shard are reckoned without it, so other keys lose nothing.

**Not chosen.** Letting every such owner pass the key's share takes the room from other keys. Keeping a part of that share free refuses a quiet batch as large as the noisy ones sooner than before.

**Cost.** On a busy node each of several owners has up to one request fewer in hand. A shard may hold a ninth more of what it left free.
Once one batch of each owner fills the share, a further owner's that is too large for the reserve is refused like theirs. It is then no quieter than they are. `TestOneBatchOfEachOwnerLeavesRoomForAnotherOwners` shows that, and is expected to fail.

**Tests.** `TestNoisyOwnersLargeBatchesLeaveRoomForAQuietOne`, `TestNoOrderOfAFewOwnersBatchesUsesUpTheirKeysShare` and `TestTheReserveIsBoundedAndTakesNothingFromOtherKeys`.
