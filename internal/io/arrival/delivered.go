package arrival

// Delivered reports whether the peer has acknowledged all that was written, or never will.
// The end of the stream may count as a byte, and is not waited for.
func (c *Conn) Delivered() bool {
	var waiting int
	var err error
	return c.raw.Control(func(fd uintptr) { waiting, err = unacknowledged(int(fd)) }) != nil || err != nil || waiting <= 1
}
