package transfer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// A listing is an api.Page whose embeddings stay text. A line has the same digits, so none is parsed or printed here.
type listing struct {
	Memories []listed    `json:"memories"`
	Cursor   *string     `json:"cursor"`
	Epoch    uint64      `json:"epoch"`
	OwnerID  memory.Hash `json:"owner_id"`
	Layout   memory.Hash `json:"layout"`
}

type listed struct {
	api.Memory
	EmbeddingText      json.RawMessage `json:"embedding"`
	MoreEmbeddingsText json.RawMessage `json:"more_embeddings"`
}

// A stretch is an owner's memories from a mark down to a revision.
type stretch struct {
	owner   string
	at      mark
	written uint64 // every revision up to here is, by the time this stretch is
	count   int    // of its memories when it was skimmed, or zero
}

// An exportPage has either lines to write, or older memories that must be written first.
type exportPage struct {
	stretch
	older      *mark
	lines      []line
	listed     int // memories
	bytes      int // of the reply
	layout     memory.Hash
	ownerID    memory.Hash
	epoch      uint64
	validUntil time.Duration
}

// older returns where the stretch goes on after a page of it, or nil.
func (s stretch) older(page *listing) *mark {
	if page.Cursor == nil || len(page.Memories) == 0 {
		return nil
	}
	if last := page.Memories[len(page.Memories)-1].Revision; s.written+1 < last && last <= s.at.top {
		return &mark{*page.Cursor, last - 1}
	}
	return nil
}

// fetch leaves out the memories that a walk shows last because they were rewritten. It is safe for concurrent use.
func (e *Exporter) fetch(ctx context.Context, s stretch) (exportPage, error) {
	return e.read(ctx, s, func(page *listing) (older *mark, lines []line) {
		if older = s.older(page); older != nil {
			return older, nil
		}
		lines = make([]line, 0, len(page.Memories))
		for i := range slices.Backward(page.Memories) {
			if m := &page.Memories[i]; s.written < m.Revision && m.Revision <= s.at.top {
				lines = append(lines, e.lineOf(m, page.OwnerID, page.Epoch))
			}
		}
		return nil, lines
	})
}

var errEmptyPage = errors.New("the gateway gave an empty page before the end of a list")

// read prepares a page while it is valid, and asks for smaller ones if it cannot.
func (e *Exporter) read(ctx context.Context, s stretch, prepare func(*listing) (*mark, []line)) (exportPage, error) {
	for out := (exportPage{stretch: s}); ; {
		size := min(e.pageSize.Load(), int64(cmp.Or(s.count, exportPageSize)))
		list := &api.List{Selection: api.Selection{Owner: s.owner, Limit: new(int(size)), WithEmbeddings: true}, Cursor: s.at.cursor}
		take := func(reply []byte) error {
			var page listing
			switch _, err := json.Parse(reply, &page, json.DontCopyRawMessage); {
			case err != nil:
				return err
			case len(page.Memories) > 0 && page.Memories[0].ForExport == nil:
				return errOldCluster
			case len(page.Memories) == 0 && page.Cursor != nil:
				return errEmptyPage
			}
			out.listed, out.bytes = len(page.Memories), len(reply)
			out.layout, out.ownerID, out.epoch = page.Layout, page.OwnerID, page.Epoch
			out.older, out.lines = prepare(&page)
			return nil
		}
		shown, err := e.Gateway.Show(ctx, remote.Request{Path: api.PathList, Body: list, Validity: wire.MaxValidity}, take)
		if out.validUntil = shown.ValidUntil(); !errors.Is(err, remote.ErrLapsed) || size == 1 {
			return out, err
		}
		e.pageSize.Store(max(1, size/4))
	}
}

func (m *listed) sighting(ownerID memory.Hash, epoch uint64) remote.Sighting {
	s := remote.SightingOf(&m.Memory, ownerID, epoch)
	s.Bytes += len(m.EmbeddingText) + len(m.MoreEmbeddingsText)
	return s
}

// inThread counts a conversation's pruned records too, which have left their thread.
func (m *listed) inThread() bool {
	return m.ExpiresWith != nil || len(m.Namespace) > 0 && m.Namespace[0] == memory.Conversations
}

func (e *Exporter) lineOf(m *listed, ownerID memory.Hash, epoch uint64) line {
	const otherFields = 640 // bytes, as a rule
	seen := m.sighting(ownerID, epoch)
	text := api.AppendLineWith(make([]byte, 0, seen.Bytes+otherFields), api.LineOf(e.cluster, &m.Memory), m.EmbeddingText, m.MoreEmbeddingsText)
	if e.Escape != nil {
		text = []byte(e.Escape(string(text)))
	}
	return line{Sighting: seen, text: text, inThread: m.inThread()}
}
