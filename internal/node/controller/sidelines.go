package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// SidelineAfter is how long a node must have been unwell. A reboot that comes sooner after a death must wait.
	SidelineAfter = 1500 * time.Millisecond
	// A new leader takes the word of that node's fellow replicas for the time before. It waits up to listensFor for all of them.
	listensFor = time.Second
)

// A question waits for the next command, after which its node gets a wire.Ruling.
type question struct {
	from  wire.NodeID
	nonce uint64
}

// orderSidelines comes just before a command is submitted, with none in flight.
func (c *Controller) orderSidelines(now time.Duration) {
	if c.state.View() == nil {
		return
	}
	due, recalled := c.state.DueSidelines(listener{c, now})
	c.next.Sidelines = due
	c.noteRecalled(recalled, now)
	if len(c.next.Sidelines) > 0 {
		c.Logger.Warn("sidelining silent nodes", "nodes", c.next.Sidelines)
		c.urgent = true
	}
	for _, member := range c.state.View().Map.Members {
		if member.Lost && member.Sidelined != 0 {
			c.lift(&member)
		}
	}
}

func (c *Controller) noteRecalled(nodes []wire.NodeID, now time.Duration) {
	maps.DeleteFunc(c.recalled, func(id wire.NodeID, _ time.Duration) bool { return !slices.Contains(nodes, id) })
	for _, id := range nodes {
		if _, known := c.recalled[id]; !known {
			c.recalled[id] = now
		}
	}
}

type listener struct {
	c   *Controller
	now time.Duration
}

func (l listener) Condition(id wire.NodeID) control.Condition {
	lately := func(times map[wire.NodeID]time.Duration) bool {
		at, ever := times[id]
		return ever && l.now-at < SidelineAfter
	}
	switch {
	case lately(l.c.wellAt):
		return control.Well
	case !lately(l.c.heardAt):
		return control.Silent
	case l.c.reports[id].DiskStalled:
		return control.Stalled
	}
	return control.Unreached
}

func (l listener) Misses(id, other wire.NodeID) (misses, known bool) {
	since := l.c.group.LeadsSince()
	if l.c.heardAt[id] < since && l.now-since < listensFor {
		return false, true // until it says otherwise
	}
	return slices.Contains(l.c.reports[id].Misses, other), l.c.up(id, l.now)
}

func (l listener) Troubles(id wire.NodeID) wire.Troubles { return l.c.reports[id].Troubles }

// followSidelines takes a check-in's question, and lifts its node's order.
func (c *Controller) followSidelines(from wire.NodeID, in *wire.CheckIn, now time.Duration) {
	view := c.state.View()
	if view == nil {
		return
	}
	if in.Question != 0 {
		c.questions = slices.DeleteFunc(c.questions, func(q question) bool { return q.from == from })
		c.questions = append(c.questions, question{from, in.Question})
		c.urgent = c.urgent || len(view.Map.Sidelines().Orders) > 0
	}
	if member := view.Map.Member(from); member != nil && c.mayLift(member, in, now) && c.isWanted(from, now) {
		c.lift(member)
	}
	if c.urgent {
		c.submit(now)
	}
}

// isWanted reports whether a sidelined node has ceased to pass the test by which it was sidelined.
// A recall must last, since a fellow that has just started misses nobody yet.
func (c *Controller) isWanted(id wire.NodeID, now time.Duration) bool {
	since, recalled := c.recalled[id]
	return listener{c, now}.Condition(id) == control.Well || recalled && now-since >= UpFor
}

// mayLift lets a node that has rebooted get its ruling first, with which it rejoins even if a fellow has died meanwhile.
// It asks for that once it has the map, at the latest. A ruling that cannot reach it holds the lift up only for a while.
func (c *Controller) mayLift(member *wire.Member, in *wire.CheckIn, now time.Duration) bool {
	order := wire.Sideline{Node: member.ID, Order: member.Sidelined}
	if order.Order == 0 || in.Map < order.Order {
		return false
	}
	back := c.returns[member.ID]
	if back.order != order || back.question != in.Question {
		back = comeback{order, in.Question, now}
		c.returns[member.ID] = back
	}
	return in.Question == 0 || now-back.since >= UpFor
}

// A comeback is since when a sidelined node has been asking one question.
type comeback struct {
	order    wire.Sideline
	question uint64
	since    time.Duration
}

func (c *Controller) lift(member *wire.Member) {
	order := wire.Sideline{Node: member.ID, Order: member.Sidelined}
	if !slices.Contains(c.next.Lifts, order) {
		c.next.Lifts, c.urgent = append(c.next.Lifts, order), true
	}
}

// rule answers the questions that came before the command which has just been applied.
func (c *Controller) rule(questions []question) {
	if len(questions) == 0 {
		return
	}
	standing := c.state.View().Map.Sidelines()
	for _, q := range questions {
		c.group.Rule(q.from, &wire.Ruling{Question: q.nonce, Sidelines: standing})
	}
}
