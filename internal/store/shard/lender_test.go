package shard_test

import (
	"bytes"

	"github.com/lanternway/lethe/internal/store/packed"
)

// A lender wipes the rows that it has shown, as the cache may once a read has ended. So an answer that points into one is wrong.
type lender struct {
	packed.Reader
	lent [][]byte
}

func (l *lender) lend(row packed.Row) packed.Row {
	row.Bytes = bytes.Clone(row.Bytes)
	l.lent = append(l.lent, row.Bytes)
	return row
}

func (l *lender) Rows(q packed.Query, yield func(packed.Row) bool) {
	l.Reader.Rows(q, func(row packed.Row) bool { return yield(l.lend(row)) })
}

func (l *lender) Newest(q packed.Query) (packed.Row, bool) {
	row, found := l.Reader.Newest(q)
	return l.lend(row), found
}

func (l *lender) takeBack() {
	for _, row := range l.lent {
		clear(row)
	}
}
