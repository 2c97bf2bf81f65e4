package controller

import (
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// The control group's leader checks a call that bears on names, or registers templates, against its applied state.
// So such calls take turns, and each finds all earlier ones applied.

type waitingCall struct {
	*wire.Call
	reply func(wire.Reply)
}

func (c *Controller) awaitTurn(call waitingCall, now time.Duration) {
	if c.naming = append(c.naming, call); len(c.naming) == 1 {
		c.takeTurn(now)
	}
}

func (c *Controller) takeTurn(now time.Duration) {
	call := c.naming[0]
	end := func(reply wire.Reply) {
		call.reply(reply)
		c.Loop.At(now, func(now time.Duration) {
			if c.naming = c.naming[1:]; len(c.naming) > 0 {
				c.takeTurn(now)
			}
		})
	}
	c.answerUnloggedOr(call.Call, now, end, func() { c.enqueue(call.Call, now, end) })
}

// answerUnloggedOr waits until the state is known to be current, and goes on if that holds no answer.
func (c *Controller) answerUnloggedOr(call *wire.Call, now time.Duration, reply func(wire.Reply), goOn func()) {
	c.group.Confirm(now, func(confirmed bool) {
		if !confirmed {
			c.redirect(now, reply)
		} else if answer, answered := c.state.AnswerUnlogged(call); answered {
			reply(answer)
		} else {
			goOn()
		}
	})
}
