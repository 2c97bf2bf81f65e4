package host

import (
	"context"
	"testing"
	"time"
)

func TestAnAlarmRingsForEachSettingAndNeverEarly(t *testing.T) {
	t.Run("default", func(t *testing.T) { ringOften(t, NewAlarm()) })
	t.Run("Go's", func(t *testing.T) { ringOften(t, newGoAlarm()) })
}

func ringOften(t *testing.T, alarm Alarm) {
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	const settings = 200
	var due time.Time
	rings := 0
	alarm.Run(ctx, func() {
		if early := time.Until(due); early > 0 {
			t.Errorf("it rang %s early", early)
		}
		if rings++; rings == settings {
			stop()
			return
		}
		after := time.Duration(rings%3) * 100 * time.Microsecond
		due = time.Now().Add(after)
		alarm.Set(time.Hour)
		alarm.Set(after)
	})
	if alarm.Set(0); rings != settings {
		t.Fatalf("it rang %d times of %d", rings, settings)
	}
}
