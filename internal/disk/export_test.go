package disk

// Flush moves the store's writes from memory into tables.
func Flush(s *Store) error {
	s.drain()
	return s.await(s.db.Flush)
}
