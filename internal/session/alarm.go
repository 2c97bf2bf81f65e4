package session

import "time"

const (
	// alarmSlack lets calls that are due at nearly the same time share a Tick.
	alarmSlack = 2 * time.Millisecond
	// A Tick visits every call that sleeps, so the more there are, the more share one.
	slackPerSleeper, maxSlack = 25 * time.Microsecond, 50 * time.Millisecond
	// reviewGap is the least time between two reviews of the alarm.
	reviewGap = patience / 3
)

// setNextAlarm ends a Tick. The lock is held.
func (s *Session) setNextAlarm(now, chores time.Duration) {
	s.chores = chores
	s.reviewAt.Store(int64(now + reviewGap))
	// From here on a call that falls asleep either is seen below, or asks for itself.
	s.alarm.Store(int64(never))
	due, sleepers := s.firstDue()
	slack := min(time.Duration(sleepers)*slackPerSleeper, maxSlack)
	if next := min(chores, max(due, now+slack)); next < never {
		s.alarmAt(max(next, now+alarmSlack))
	}
}

// wakeBy makes sure of a Tick for a call that has just fallen asleep. Under steady load
// an earlier one is nearly always due, so calls set no timers. But that one was asked
// for by a call that has long been answered, and would wake the process for nothing.
// So now and then a call puts it off.
func (s *Session) wakeBy(due, now time.Duration) {
	review := now >= time.Duration(s.reviewAt.Load())
	if !review && due >= time.Duration(s.alarm.Load()) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if now >= time.Duration(s.reviewAt.Load()) && now < time.Duration(s.alarm.Load())-alarmSlack {
		s.setNextAlarm(now, s.chores)
	}
	s.alarmAt(due)
}

func (s *Session) needTick(at time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tickAt(at)
}

// tickAt makes sure of a Tick by the given time, for the Session's own work. The lock is held.
func (s *Session) tickAt(at time.Duration) {
	s.chores = min(s.chores, at)
	s.alarmAt(at)
}

func (s *Session) alarmAt(at time.Duration) {
	if at < time.Duration(s.alarm.Load()) {
		s.alarm.Store(int64(at))
		s.host.Alarm(max(at-s.host.Elapsed(), 0))
	}
}
