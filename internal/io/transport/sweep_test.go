package transport

import (
	"errors"
	"testing"
	"time"
)

// sweptFor sweeps a connection until something has happened. It returns the least and the most time that this stands for.
func sweptFor(c *conn, happened *error) (least, most time.Duration) {
	for ; *happened == nil && most < time.Hour; most += sweepPeriod {
		c.sweep()
	}
	return most - sweepPeriod, most
}

func TestAnIdleConnectionLastsTwoMinutesAndEndsBeforeItsServerEndsIt(t *testing.T) {
	var ended error
	c := newConn(new(Company), func(cause error) { ended = cause })
	c.sweep()
	if err := c.send([]byte("x"), nil, nil); err != nil {
		t.Fatal(err)
	}
	least, most := sweptFor(c, &ended)
	if !errors.Is(ended, errIdle) || least < 2*time.Minute || most >= idleLimit {
		t.Fatalf("it ended after %s to %s: %v", least, most, ended)
	}
}

func TestACallWaitsAMinuteForItsReply(t *testing.T) {
	c := newConn(new(Company), func(error) {})
	for range 2 {
		var failure error
		if err := c.send([]byte("x"), func(_ []byte, err error) { failure = err }, nil); err != nil {
			t.Fatal(err)
		}
		if least, _ := sweptFor(c, &failure); !errors.Is(failure, errUnanswered) || least != time.Minute {
			t.Fatalf("it failed after %s: %v", least, failure)
		}
	}
}
