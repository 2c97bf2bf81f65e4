package standin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

// A director tells the story, and adds up the crews' accounts.
type director struct {
	access   Access
	client   *client.Client
	progress io.Writer
	began    moment
	fail     context.CancelCauseFunc
	report   Report

	mu        sync.Mutex
	plan      plan
	accounts  []account // in the order of plan.Judges
	heardAt   []moment
	stretches []Stretch // in the order of plan.Stretches
	detail    string    // for the progress line
}

// Direct waits on the listener for the crews, and makes a run. Wrong answers and
// failed calls are in the report. With an error, the report is of a part of the run.
func Direct(ctx context.Context, cfg Config, access Access, listener net.Listener, progress io.Writer) (*Report, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	d := &director{access: access, progress: progress, began: host.Elapsed(), fail: fail, report: Report{Config: cfg}, plan: plan{Config: cfg, RaisedAt: ledger.Never}}
	server := answering(d.hear)
	go func() { _ = server.Serve(listener) }() // until it is closed
	defer server.Close()

	var watching sync.WaitGroup
	watching.Go(func() { d.watch(ctx) })
	err := d.tell(ctx)
	d.finishReport(ctx)
	fail(nil)
	watching.Wait()

	d.change(func(p *plan) {
		if p.Stage = over; err != nil {
			p.Failure = "the director has stopped: " + err.Error()
		}
	})
	time.Sleep(5 * pollEvery) // for the crews to hear it
	return &d.report, err
}

// hear takes a crew's account, and answers with the plan.
func (d *director) hear(body []byte, from string) ([]byte, error) {
	var a account
	if err := json.Unmarshal(body, &a); err != nil {
		return nil, err
	}
	if name, port, _ := net.SplitHostPort(a.Address); net.ParseIP(name).IsUnspecified() {
		name, _, _ = net.SplitHostPort(from)
		a.Address = net.JoinHostPort(name, port)
	}
	d.mu.Lock()
	p := &d.plan
	if !slices.Contains(p.Judges, a.Address) && len(p.Judges) < p.Crews {
		p.Judges, d.accounts, d.heardAt = append(p.Judges, a.Address), append(d.accounts, a), append(d.heardAt, 0)
	}
	reply := *p
	if reply.Crew, reply.Now = slices.Index(p.Judges, a.Address), host.Elapsed(); reply.Crew >= 0 {
		d.accounts[reply.Crew], d.heardAt[reply.Crew] = a, reply.Now
	}
	d.mu.Unlock()
	if reply.Crew < 0 {
		return nil, fmt.Errorf("the run has its %d crews already", reply.Crews)
	}
	if a.Failure != "" {
		d.fail(fmt.Errorf("the crew at %s: %s", a.Address, a.Failure))
	}
	return json.Marshal(&reply)
}

// change edits the plan, and returns a copy.
func (d *director) change(edit func(*plan)) plan {
	d.mu.Lock()
	defer d.mu.Unlock()
	edit(&d.plan)
	d.plan.Step++
	return d.plan
}

func (d *director) current() plan {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.plan
}

// total adds up the accounts. Its Step and Finished are the least of any crew.
func (d *director) total() account {
	d.mu.Lock()
	defer d.mu.Unlock()
	sum := account{Step: d.plan.Step, Finished: over}
	for i := range d.accounts {
		a := &d.accounts[i]
		sum.Step, sum.Finished, sum.ClockError = min(sum.Step, a.Step), min(sum.Finished, a.Finished), max(sum.ClockError, a.ClockError)
		sum.Serving, sum.Observed = sum.Serving+a.Serving, sum.Observed+a.Observed
		sum.Loaded, sum.Erased, sum.ReadBack = sum.Loaded+a.Loaded, sum.Erased+a.Erased, sum.ReadBack+a.ReadBack
		sum.Verdict.add(&a.Verdict)
	}
	return sum
}

// noteCrews follows a phase by the share of the crews that have finished its stage.
func (d *director) noteCrews(phase string, s stage) {
	d.mu.Lock()
	defer d.mu.Unlock()
	finished, last := 0, ""
	for i := range d.accounts {
		if d.accounts[i].Finished >= s {
			finished++
		} else {
			last = "the crew at " + d.plan.Judges[i]
		}
	}
	d.report.Phases.note(host.Elapsed(), phase, float64(finished)/float64(len(d.accounts)), last)
}

// await polls until look reports that it is done, and gives up once its account
// of the progress has stood still for too long.
func (d *director) await(ctx context.Context, what string, look func() (progress string, done bool, err error)) error {
	defer d.show("")
	for last, changedAt := "", time.Now(); ; {
		progress, done, err := look()
		if done || err != nil {
			return err
		}
		if d.show(progress); progress != last {
			last, changedAt = progress, time.Now()
		} else if time.Since(changedAt) > patience {
			return fmt.Errorf("waited %v in vain for %s: %s", patience, what, progress)
		}
		if err := host.Sleep(ctx, pollEvery/2); err != nil {
			return err
		}
	}
}

// awaitCrews changes the plan, and waits until the crews that have seen it are done.
func (d *director) awaitCrews(ctx context.Context, what string, edit func(*plan), look func(*account) (progress string, done bool)) error {
	step := d.change(edit).Step
	return d.await(ctx, what, func() (string, bool, error) {
		total := d.total()
		progress, done := look(&total)
		return progress, done && total.Step >= step, nil
	})
}

func (d *director) show(detail string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.detail = detail
}

// stretch begins a new one, if the edit changes its scene or its fault.
func (d *director) stretch(edit func(*Stretch)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var last Stretch
	if len(d.stretches) > 0 {
		last = d.stretches[len(d.stretches)-1]
	}
	next := Stretch{Scene: last.Scene, Fault: last.Fault}
	if edit(&next); next.Scene != last.Scene || next.Fault != last.Fault {
		d.stretches, d.plan.Stretches = append(d.stretches, next), append(d.plan.Stretches, host.Elapsed())
	}
}

func (d *director) scene(name string) { d.stretch(func(s *Stretch) { s.Scene = name }) }

// watch follows the fault file and the crews' health, and writes progress lines.
func (d *director) watch(ctx context.Context) {
	const showEvery = 5 * time.Second
	var shown Verdict
	for shownAt := time.Now(); host.Sleep(ctx, pollEvery/2) == nil; {
		p := d.current()
		fault, _ := os.ReadFile(p.FaultFile) // no file is no fault
		d.stretch(func(s *Stretch) { s.Fault = strings.TrimSpace(string(fault)) })

		d.mu.Lock()
		if i := slices.IndexFunc(d.heardAt, func(at moment) bool { return host.Elapsed()-at > patience }); i >= 0 {
			d.fail(errors.New("the crew at " + p.Judges[i] + " has gone silent"))
		}
		var stretch Stretch
		if len(d.stretches) > 0 {
			stretch = d.stretches[len(d.stretches)-1]
		}
		detail := d.detail
		d.mu.Unlock()

		if passed := time.Since(shownAt); passed >= showEvery {
			v := d.total().Verdict
			fmt.Fprintf(d.progress, "%4.0f s  %s: %.0f calls/s, %d reads over %v, %d failed, %d wrong so far  %s\n",
				(host.Elapsed() - d.began).Seconds(), stretch.name(), float64(v.Judged-shown.Judged)/passed.Seconds(),
				v.Slow-shown.Slow, readGoal, v.Failed-shown.Failed, v.wrong(), detail)
			shown, shownAt = v, time.Now()
		}
	}
}
