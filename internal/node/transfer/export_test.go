package transfer

// Inflate has each copy count as if it had fetched so many more bytes.
func (r *Receiver) Inflate(bytes uint64) {
	for _, c := range r.copies {
		c.bytes += bytes
	}
}
