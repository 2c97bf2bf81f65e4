package disk

func readCached(uintptr, []byte, int64) int { return 0 }
