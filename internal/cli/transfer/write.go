package transfer

import (
	"context"
	"errors"
	"time"

	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/outlet"
)

// A line is a memory on its way to an export.
type line struct {
	remote.Sighting
	text  []byte // what is left to write; nil until the memory has been got
	begun bool

	inThread bool
}

// renewBytes is how much is got again at once.
const renewBytes = 1 << 20

var errRenew = errors.New("the lines must be renewed")

// write hands on lines that are valid until a time. If its reader takes longer, it
// gets their memories again, and leaves out those that have gone.
func (e *Exporter) write(ctx context.Context, lines []line, validUntil time.Duration) (err error) {
	for valid := len(lines); len(lines) > 0; {
		text := e.text[:0]
		for i := range lines[:valid] {
			text = append(text, lines[i].text...)
		}
		e.text = text
		// A line whose memory goes when it is half written ends the export. So a validity is renewed
		// early, between lines: in the last third of what the way here has left of it.
		lineTime := (validUntil - host.Elapsed()) / 3
		var sent int
		sent, err = outlet.Write(ctx, e.Out, text, func(sent int) error {
			if left := validUntil - host.Elapsed(); left <= 0 || left < lineTime && sent > 0 && text[sent-1] == '\n' {
				return errRenew
			}
			return nil
		})
		if lines = e.advance(lines, sent); err != nil && !errors.Is(err, errRenew) {
			return err
		}
		if len(lines) > 0 {
			if lines, valid, validUntil, err = e.renew(ctx, lines); err != nil {
				return err
			}
		}
	}
	if e.Progress != nil {
		e.Progress(e.Exported)
	}
	return nil
}

// advance counts the lines that have been sent, and returns the others.
func (e *Exporter) advance(lines []line, sent int) []line {
	for ; sent > 0; lines = lines[1:] {
		first := &lines[0]
		if sent < len(first.text) {
			first.text, first.begun = first.text[sent:], true
			break
		}
		if sent, e.Memories = sent-len(first.text), e.Memories+1; !e.ownerCounted {
			e.Owners, e.ownerCounted = e.Owners+1, true
		}
	}
	return lines
}

// renew makes the first few lines valid again, and says how many and until when.
func (e *Exporter) renew(ctx context.Context, lines []line) (renewed []line, valid int, validUntil time.Duration, _ error) {
	var seen []remote.Sighting
	for i, size := 0, 0; i < min(len(lines), int(e.pageSize.Load())) && size < renewBytes; i++ {
		seen, size = append(seen, lines[i].Sighting), size+lines[i].Bytes
	}
	now, validUntil, err := e.Gateway.GetAgain(ctx, seen, true)
	for i, again := range now {
		was := lines[i]
		stands := again.Stands && was.text != nil && (was.begun || !again.Outdated)
		changed := again.Memory == nil || again.Memory.Revision != was.Revision
		e.torn = e.torn || was.inThread && changed && !stands
		switch e.gotAgain = e.gotAgain || !stands; {
		case stands:
			renewed = append(renewed, was)
		case was.begun:
			return nil, 0, 0, remote.ErrWithdrawn
		case again.Memory != nil && again.OwnerID == was.OwnerID:
			renewed = append(renewed, e.lineOf(&listed{Memory: *again.Memory}, again.OwnerID, again.Epoch))
		}
	}
	return append(renewed, lines[len(now):]...), len(renewed), validUntil, err
}
