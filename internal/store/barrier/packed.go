package barrier

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
)

// A packed row is its record as it is sent, followed by what only the store needs. So a
// read copies it, and codes nothing.

// lapses reports whether a packed row can simply cease to be found at its own deadline. That
// takes no entry in the expiry index, and no sweep. A row that has keys beside it needs both.
func (r *Row) lapses() bool {
	return r.flags&(valueApart|hasEmbedding|derived) == 0 && (r.fresh || !r.mayHaveCopy()) && r.sharing == nil
}

func (r *Row) lapsesAt() memory.Time {
	if r.due != 0 {
		return memory.UntilErased
	}
	return r.deadline
}

func (o *Owner) storePacked(row *Row) {
	o.batch.SetRow(o.place, packed.Row{Revision: row.revision, Lapses: row.lapsesAt(), Bytes: o.pack(row)})
}

// pack returns bytes that are valid until the View next stores anything.
func (o *Owner) pack(row *Row) []byte {
	record := row.header(row.deadline)
	record.Value = row.inline
	c := codec.Encoder(o.buffer[:0])
	record.Code(&c)
	row.flag()
	row.codeUnsent(&c)
	o.buffer = c.Buffer()
	return o.buffer
}

func (r *Row) codeUnsent(c *codec.Coder) {
	codec.Uint(c, &r.flags)
	c.Require(r.flags&^knownFlags == 0)
	codec.Uint(c, &r.epoch)
	codec.Int(c, &r.movedAt)
	codec.Uint(c, &r.due)
	r.codeOptional(c)
}

// unpack points the Row into the stored bytes.
func (o *Owner) unpack(row *Row, stored packed.Row) bool {
	o.budget.bytes += len(stored.Bytes)
	if !row.unpack(stored) {
		o.Corrupt(stored.Revision, "cannot be decoded")
		return false
	}
	if row.sharing != nil {
		o.share(row)
	}
	return true
}

func (r *Row) unpack(stored packed.Row) (whole bool) {
	var record memory.Record
	size := record.DecodePlain(stored.Bytes)
	c := codec.Decoder(stored.Bytes[size:])
	if size == 0 {
		record.Code(&c)
	}
	r.encoded, r.packedBytes = stored.Bytes[:len(stored.Bytes)-len(c.Buffer())], uint32(len(stored.Bytes))
	r.stored, r.revision, r.name, r.inline = stored, stored.Revision, record.Name, record.Value
	r.createdAt, r.updatedAt, r.deadline = record.CreatedAt, record.UpdatedAt, record.ExpiresAt
	r.codeUnsent(&c)
	return c.Finish() == nil && record.Revision == stored.Revision
}

// packedRows reports whether more are wanted.
func (o *Owner) packedRows(scope []memory.Namespace, from, above uint64, yield func(*Row) bool) bool {
	if from <= above || !o.state.Packed {
		return true
	}
	scan := o.takeScan()
	scan.yield, scan.more = yield, true
	o.reader.Rows(packed.Query{Place: o.place, Now: o.Now, From: from, Above: above, Under: scope}, scan.next)
	o.spare = scan
	return scan.more
}

type packedScan struct {
	next  func(packed.Row) bool // offer, bound once
	owner *Owner
	yield func(*Row) bool
	row   Row
	more  bool
}

// takeScan returns the View's spare one, unless a scan that this one is nested in has it.
func (o *Owner) takeScan() (scan *packedScan) {
	if scan, o.spare = o.spare, nil; scan == nil {
		scan = new(packedScan)
		scan.next = scan.offer
	}
	scan.owner = o
	return scan
}

func (s *packedScan) offer(stored packed.Row) bool {
	s.more = s.owner.unpack(&s.row, stored) && s.yield(&s.row)
	return s.more
}

func (o *Owner) packedNamed(name memory.Name, above uint64) *Row {
	return o.newest(packed.Query{From: o.state.Revision, Above: above, Named: true, Name: name})
}

func (o *Owner) packedRow(revision uint64) *Row {
	return o.newest(packed.Query{From: revision, Above: revision - 1})
}

func (o *Owner) newest(q packed.Query) *Row {
	if q.Place, q.Now = o.place, o.Now; !o.state.Packed || q.From <= q.Above {
		return nil
	}
	stored, found := o.reader.Newest(q)
	if !found {
		return nil
	}
	if row := new(Row); o.unpack(row, stored) {
		return row
	}
	return nil
}
