package standin

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/lanternway/lethe/client"
)

// A stage is a part of every run, in this order.
type stage int

const (
	gathering stage = iota
	loading
	serving
	draining
	readingBack
	reporting
	over
)

// A plan is where the story stands. Crews fetch it, and make their machines match.
type plan struct {
	Config
	Step    int // rises with each change
	Now     moment
	Judges  []string // the crews' addresses, in the order of their shares
	Crew    int      // which of those asked
	Stage   stage
	Failure string // why the run was cut short

	Version    client.Version // of the fleet
	Upgraded   int            // processes that run the next version
	NewLayout  bool           // and whether that has the new names
	Straggler  stragglerState
	Generation int // rises when all processes are to start again
	Saturate   bool
	ErasesDue  int

	Floor      client.Version
	RaisedAt   moment
	RolledBack bool
	Stretches  []moment // when each began
}

type stragglerState int

const (
	noStraggler stragglerState = iota
	paused
	resumed
)

// A Duty is what one worker does for as long as it lives.
type Duty struct {
	Slot       int
	Generation int
	Version    client.Version
	NewLayout  bool
	Rate       float64 // turns a second
	Saturate   bool    // ignore the rate, and go as fast as answers come
}

func (p *plan) duty(slot int) Duty {
	d := Duty{Slot: slot, Generation: p.Generation, Version: p.Version, Rate: p.Rate / float64(p.Processes), Saturate: p.Saturate}
	if slot < p.Upgraded {
		d.Version, d.NewLayout = p.Version+1, p.NewLayout
	}
	return d
}

// stragglerSlot is the last, so that a roll can stop short of it.
func (p *plan) stragglerSlot() int { return p.Processes - 1 }

// An account is what a crew has done so far.
type account struct {
	Address string
	Failure string

	Step     int   // of the plan that it has followed
	Finished stage // the last whose work is done
	Serving  int   // workers at their duty that have had an answer
	Observed int64 // calls that its workers have told of
	Loaded   int64
	Erased   int64
	ReadBack int64

	ClockError time.Duration // the widest range that its clock has had while serving
	Verdict    Verdict
	Tallies    []exportedTally // by stretch, once the run is reporting
}

var httpClient = &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{}}

// maxBodyBytes bounds what a director or a crew reads from another.
const maxBodyBytes = 256 << 20

func post(ctx context.Context, address string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	if err == nil && response.StatusCode != http.StatusOK {
		err = refusal(fmt.Sprintf("%s answers: %s", address, bytes.TrimSpace(reply)))
	}
	return reply, err
}

// A refusal is an answer that another attempt would not change.
type refusal string

func (r refusal) Error() string { return string(r) }

// answering serves what post sends.
func answering(answer func(body []byte, from string) ([]byte, error)) *http.Server {
	return &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
		if err == nil {
			body, err = answer(body, r.RemoteAddr)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		_, _ = w.Write(body) // the sender will ask again
	})}
}
