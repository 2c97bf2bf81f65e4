package read

import (
	"slices"
	"testing"
	"time"
)

// A track is lanes whose jobs start when they are given one, and end when told.
type track struct {
	Host
	*lanes
	started []string
	lines   []*line
}

func newTrack(width int) *track {
	t := new(track)
	t.lanes = newLanes(t, width, time.Second)
	return t
}

func (*track) Go(f func()) { f() }

func (t *track) add(owner string, now time.Duration) bool {
	return t.addFor(party{owner: owner}, now)
}

func (t *track) addFor(who party, now time.Duration) bool {
	return t.queue(who, now, func(in *line) { t.started, t.lines = append(t.started, who.owner), append(t.lines, in) })
}

func (t *track) endOldest(now time.Duration) {
	oldest := t.lines[0]
	t.lines = t.lines[1:]
	t.leave(oldest, now)
}

func TestOwnersTakeTurnsInTheLanes(t *testing.T) {
	track := newTrack(1)
	for _, owner := range []string{"noisy", "noisy", "noisy", "noisy", "ada", "ada", "bo"} {
		track.add(owner, 0)
	}
	for len(track.lines) == 1 {
		track.endOldest(0)
	}
	if want := []string{"noisy", "ada", "bo", "noisy", "ada", "noisy", "noisy"}; !slices.Equal(track.started, want) || len(track.lanes.lines) > 0 {
		t.Errorf("they ran as %v, want %v; %d lines are left", track.started, want, len(track.lanes.lines))
	}
}

func TestOneOwnerGetsHalfTheLanesAndIsRefusedAlone(t *testing.T) {
	track := newTrack(4)
	for range 10 {
		track.add("noisy", 0)
	}
	if track.enter(party{owner: "noisy"}) != nil || track.add("noisy", 2*time.Second) {
		t.Error("an owner whose jobs are overdue got another in")
	}
	for _, owner := range []string{"ada", "bo", "cy"} {
		if !track.add(owner, 2*time.Second) {
			t.Errorf("%s was refused", owner)
		}
	}
	if want := []string{"noisy", "noisy", "ada", "bo"}; !slices.Equal(track.started, want) {
		t.Errorf("%v run, want %v", track.started, want)
	}
	if track.enter(party{owner: "di"}) != nil || track.add("di", 4*time.Second) {
		t.Error("a job got in behind one that is overdue")
	}
}

func TestAKeysManyOwnersTakeOneTurnAndAreRefusedAlone(t *testing.T) {
	track := newTrack(1)
	for _, owner := range []string{"eve:1", "eve:2", "eve:3"} {
		track.addFor(party{"eve", owner}, 0)
	}
	if track.addFor(party{"eve", "eve:4"}, 2*time.Second) {
		t.Error("a key whose owners are overdue got another in")
	}
	if !track.addFor(party{"ada", "ada"}, 2*time.Second) {
		t.Error("another key was refused")
	}
	if track.addFor(party{"bo", "bo"}, 4*time.Second) {
		t.Error("a job got in behind two keys that are overdue")
	}
	for len(track.lines) == 1 {
		track.endOldest(4 * time.Second)
	}
	if want := []string{"eve:1", "ada", "eve:2", "eve:3"}; !slices.Equal(track.started, want) || len(track.rotas) > 0 {
		t.Errorf("they ran as %v, want %v; %d keys are left", track.started, want, len(track.rotas))
	}
}
