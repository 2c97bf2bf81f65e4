# At an upgrade, a node logged that its id had run on another store

**Found by** a tester of membership, in an upgrade from version 2.

**Cause.** A node that has rejoined on an older binary beside an upgraded peer rejoins once more, since that binary does not say on which store. The log gave that the words of a store that is known to be replaced.

**Fix.** It now has its own words. Nothing else changes.

**Test.** `node.TestTheLogSaysWhyANodeRejoinsAtItsUpgrade`.
