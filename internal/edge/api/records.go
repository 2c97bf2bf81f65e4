package api

import (
	"strconv"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A gateway writes each Memory straight from a node's reply, whose records must be well formed.

// Records are written as a []Memory.
type Records struct{ wire.Records }

// ScoredRecords are written likewise, each with its score.
type ScoredRecords struct{ wire.Records }

// OneRecord is written as a *Memory.
type OneRecord struct{ wire.Records }

func (r Records) appendTo(dst []byte) []byte {
	return append(appendMemories(append(dst, '['), &r.Records, false), ']')
}

func (r ScoredRecords) appendTo(dst []byte) []byte {
	return append(appendMemories(append(dst, '['), &r.Records, true), ']')
}

func (r OneRecord) appendTo(dst []byte) []byte {
	if r.Len() == 0 {
		return append(dst, "null"...)
	}
	return appendMemories(dst, &r.Records, false)
}

func appendMemories(dst []byte, records *wire.Records, scored bool) []byte {
	var r memory.Record
	var last memory.Name
	var opening []byte // of the last memory, up to its key
	for reader := records.Reader(); reader.Next(&r); last = r.Name {
		if opening != nil {
			dst = append(dst, ',')
		}
		if opening != nil && r.Owner == last.Owner && r.Namespace == last.Namespace {
			dst = append(dst, opening...)
		} else {
			from := len(dst)
			dst = appendOpening(dst, &r.Name)
			opening = dst[from:]
		}
		dst = appendContent(dst, &r)
		if r.Unindexed {
			dst = append(dst, `,"index":false`...)
		}
		if scored {
			dst = appendField(dst, "score", r.Score)
		}
		dst = append(appendDetails(dst, &r), '}')
	}
	return dst
}

func appendOpening(dst []byte, name *memory.Name) []byte {
	dst = appendString(append(dst, `{"owner":`...), name.Owner)
	dst = appendLabels(append(dst, `,"namespace":`...), name.Namespace)
	return append(dst, `,"key":`...)
}

func appendLabels(dst []byte, namespace memory.Namespace) []byte {
	dst = append(dst, '[')
	start := len(dst)
	for label := range namespace.All() {
		if len(dst) > start {
			dst = append(dst, ',')
		}
		dst = appendString(dst, label)
	}
	return append(dst, ']')
}

func appendContent(dst []byte, r *memory.Record) []byte {
	dst = appendString(dst, r.Key)
	dst = append(append(dst, `,"value":`...), r.Value...)
	dst = strconv.AppendUint(append(dst, `,"revision":`...), r.Revision, 10)
	dst = append(dst, `,"created_at":`...)
	from := len(dst)
	dst = appendTime(dst, r.CreatedAt.UTC())
	created := dst[from:]
	dst = append(dst, `,"updated_at":`...)
	if r.UpdatedAt == r.CreatedAt {
		dst = append(dst, created...)
	} else {
		dst = appendTime(dst, r.UpdatedAt.UTC())
	}
	if r.ExpiresAt == memory.UntilErased {
		return append(dst, `,"expires_at":null`...)
	}
	return appendTime(append(dst, `,"expires_at":`...), r.ExpiresAt.UTC())
}

// appendDetails writes what most memories lack.
func appendDetails(dst []byte, r *memory.Record) []byte {
	if len(r.Embedding) > 0 {
		dst = appendEmbeddings(dst, r.Embedding)
	}
	if len(r.Ancestors) > 0 {
		ancestors := make([]Source, len(r.Ancestors))
		for i, source := range r.Ancestors {
			ancestors[i] = Source{source.Namespace.Labels(), source.Key}
		}
		dst = appendField(dst, "ancestors", ancestors)
	}
	if r.ExpiresWith != nil {
		dst = appendLabels(append(dst, `,"expires_with":`...), *r.ExpiresWith)
	}
	if r.Derived {
		dst = append(dst, `,"derived":true`...)
	}
	if r.ThreadInDoubt {
		dst = append(dst, `,"thread_in_doubt":true`...)
	}
	if r.First != 0 {
		dst = strconv.AppendUint(append(dst, `,"first_revision":`...), r.First, 10)
	}
	if r.ForExport != nil {
		dst = appendField(dst, "for_export", forExport(r.ForExport))
	}
	return dst
}

func appendEmbeddings(dst []byte, embeddings memory.Vector) []byte {
	parts := 0
	for part := range embeddings.Parts() {
		switch parts++; parts {
		case 1:
			dst = append(dst, `,"embedding":[`...)
		case 2:
			dst = append(dst, `,"more_embeddings":[[`...)
		default:
			dst = append(dst, ",["...)
		}
		for i := range part.Dimensions() {
			if i > 0 {
				dst = append(dst, ',')
			}
			dst = appendFloat32(dst, part.At(i))
		}
		dst = append(dst, ']')
	}
	if parts > 1 {
		dst = append(dst, ']')
	}
	if model := embeddings.Model(); parts > 0 && model != "" {
		dst = appendString(append(dst, `,"embedding_model":`...), model)
	}
	return dst
}

func appendField(dst []byte, name string, value any) []byte {
	dst = appendString(append(dst, ','), name)
	return Append(append(dst, ':'), value)
}

func forExport(f *memory.ForExport) *ForExport {
	shown := &ForExport{RenewalSeconds: f.Renewal.Seconds(), ReadAt: f.ReadAt.UTC(), Trail: f.Trail}
	if f.OwnDeadline != memory.UntilErased {
		shown.ExpiresAt = new(f.OwnDeadline.UTC())
	}
	if f.RenewedAt != 0 {
		shown.RenewedAt = new(f.RenewedAt.UTC())
	}
	return shown
}
