package wire

import "github.com/lanternway/lethe/internal/base/codec"

// A Look is what a leader has found out about a write's puts before it logs them. It only spares
// the replicas work: one that ignores it comes to the same state. The zero Look says nothing.
type Look struct {
	Fresh  Fresh  // from store version 3 on
	Effect []byte // from store version 5 on; package shard owns its form
	// Confined is the Owners.Bytes of an import's key, from store version 6 on. No replica could find that out.
	Confined int
	// Key is the one that has let an erase in, from store version 7 on. Nor could a replica find that out.
	Key KeyID
	// Unshipped is the owner's first epoch that the backup target lacks, if the write is to be answered without it. It needs store version 8.
	Unshipped uint64
}

// Fresh says that no row up to a revision of a write's owner has a name that it puts, so
// long as the shard has had so many migrations, of which the last is open or not.
type Fresh struct {
	Revision uint64
	Renames  int
	Open     bool
}

// Code is the binary form.
func (l *Look) Code(c *codec.Coder) {
	codec.Uint(c, &l.Fresh.Revision)
	codec.Int(c, &l.Fresh.Renames)
	hasEffect, confined, hasKey, unshipped := l.Effect != nil, l.Confined != 0, l.Key != "", l.Unshipped != 0
	if codec.Bools(c, &l.Fresh.Open, &hasEffect, &confined, &hasKey, &unshipped); hasEffect {
		codec.Bytes(c, &l.Effect)
		c.Require(l.Effect != nil)
	}
	if confined {
		codec.Int(c, &l.Confined)
		c.Require(l.Confined > 0)
	}
	if hasKey {
		codec.String(c, &l.Key)
		c.Require(l.Key != "")
	}
	if unshipped {
		codec.Uint(c, &l.Unshipped)
		c.Require(l.Unshipped != 0)
	}
}
