# Full disks refused the erase of an expired source

A tester of the [disk floor](../disk-floor.md) found it. On disks near their end, the erase of a turn that had expired got `overloaded`, and the 20 MB of facts that were derived from it stayed.

The leader took only erases that find a record, and looked only under the erased name. It now looks in the index of descendants too, which costs a seek for an owner who has derived rows.

`TestDisksAtTheirEndTakeTheEraseOfAnExpiredSource` shows it.
