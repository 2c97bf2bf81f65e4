package disk

func readCached(uintptr, []byte, int64) int { return 0 }

func uncache(uintptr, int64, int64) {}
