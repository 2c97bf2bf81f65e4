# Many noisy owners under one key got its quiet owners refused

**Found by** the simulator, whose flood was then cut from seven owners to three.

**Cause.** An owner could hold an eighth of what its key could, so about eight of them used up the key's share of a node's memory. Two keys did the same to a shard's share.
A gate's queue had the same rule. And a flooded socket shed all of a key's calls unless one owner sent most of them.

**Fix.** A party's share is a part of what its siblings leave of their parent's. A lone party has as much as before, and a crowd leaves room for one who holds less than they do.
A socket's shedding spares owners who send under half of the average.

**Tests.** `TestManyNoisyOwnersOfAShardLeaveRoomForAQuietOne`, `TestManyNoisyOwnersLeaveAQuietOneAPlaceInTheQueue`, and `TestASieveShortensAFloodedSocketAtTheFloodsCost`. The simulator's flood has seven owners again.

**Open for large batches,** as one of 10,000 harsh seeds showed. Each owner's last request may pass its share, and seven such use up their key's. Letting an owner who holds nothing go beyond that
would take the room from other keys, so it was not built. `TestNoisyOwnersLargeBatchesLeaveRoomForAQuietOne` is expected to fail.
