package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"runtime"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/lanternway/lethe/internal/verify/bench"
)

const (
	listSQL = `select rank, value from memories where scope = $1 and expires_at > now() order by rank desc limit $2`
	getSQL  = `select rank, value from memories where scope = $1 and rank = $2 and expires_at > now()`
)

// A readPool sends the reads that are under way together as one pipeline, as the clients of Lethe and
// Valkey do by themselves. It uses pgx's lowest layer, with prepared statements and binary rows.
// Its calls go without a context, since pgx starts a watcher for each that has one.
type readPool struct {
	config *pgconn.Config
	slots  chan struct{} // one for each connection that may be in use

	mu   sync.Mutex
	next *pipeline         // which reads can still join
	idle []*readConnection // the last is used first, so that few backends stay warm
}

type pipeline struct {
	reads []*bench.Read
	done  sync.WaitGroup
	err   error
}

type readConnection struct {
	*pgconn.PgConn
	list, get *pgconn.StatementDescription
}

func newReadPool(url string, connections int) (*readPool, error) {
	config, err := pgconn.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.DialFunc = dialRaw
	config.BuildFrontend = func(r io.Reader, w io.Writer) *pgproto3.Frontend {
		return pgproto3.NewFrontend(bufio.NewReaderSize(r, 128<<10), w) // pgx alone would read 8 KB at a time
	}
	return &readPool{config: config, slots: make(chan struct{}, connections)}, nil
}

func (p *readPool) Read(ctx context.Context, r *bench.Read) error {
	return p.ReadAll(ctx, []*bench.Read{r})
}

// ReadAll joins the next pipeline. Whoever joins first sends it.
func (p *readPool) ReadAll(_ context.Context, reads []*bench.Read) error {
	p.mu.Lock()
	first := p.next == nil
	if first {
		p.next = new(pipeline)
		p.next.done.Add(1)
	}
	line := p.next
	line.reads = append(line.reads, reads...)
	p.mu.Unlock()
	if first {
		runtime.Gosched() // for the turn's other reads
		line.err = p.sendNext()
		line.done.Done()
	}
	line.done.Wait()
	return line.err
}

func (p *readPool) sendNext() (err error) {
	p.slots <- struct{}{}
	defer func() { <-p.slots }()
	var c *readConnection
	p.mu.Lock()
	reads := p.next.reads
	p.next = nil
	if last := len(p.idle) - 1; last >= 0 {
		c, p.idle = p.idle[last], p.idle[:last]
	}
	p.mu.Unlock()
	if c == nil {
		if c, err = p.connect(); err != nil {
			return err
		}
	}
	if err := c.send(reads); err != nil {
		c.Close(context.Background())
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, c)
	return nil
}

func (p *readPool) connect() (_ *readConnection, err error) {
	ctx, c := context.Background(), new(readConnection)
	if c.PgConn, err = pgconn.ConnectConfig(ctx, p.config); err != nil {
		return nil, err
	}
	if c.list, err = c.Prepare(ctx, "list", listSQL, nil); err != nil {
		return nil, err
	}
	c.get, err = c.Prepare(ctx, "get", getSQL, nil)
	return c, err
}

var allBinary = []int16{1}

func (c *readConnection) send(reads []*bench.Read) error {
	var batch pgconn.Batch
	for _, r := range reads {
		statement, arg := c.list, uint64(r.Limit)
		if r.Limit == 0 {
			statement, arg = c.get, rank(r.Key)
		}
		batch.ExecStatement(statement, [][]byte{[]byte(scope(&r.Name)), binary.BigEndian.AppendUint64(nil, arg)}, allBinary, allBinary)
	}
	results := c.ExecBatch(context.Background(), &batch)
	for i := 0; i < len(reads) && results.NextResult(); i++ {
		for rows := results.ResultReader(); rows.NextRow(); {
			keepRow(rows.Values(), reads[i])
		}
	}
	return results.Close() // with the error of any of them
}

// keepRow takes a row raw, which is far cheaper than scanning it.
func keepRow(row [][]byte, into *bench.Read) {
	kept := append(make([]byte, 0, len(row[1])+16), row[1]...)
	kept = strconv.AppendUint(kept, binary.BigEndian.Uint64(row[0])-1, 10)
	found(into, view(kept[len(row[1]):]), kept[:len(row[1])])
}

// collect is for the rows of a search.
func collect(rows pgx.Rows, into *bench.Read) error {
	defer rows.Close()
	for rows.Next() {
		keepRow(rows.RawValues(), into)
	}
	return rows.Err()
}
