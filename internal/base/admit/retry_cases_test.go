package admit_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/retrycases"
)

func TestTheBudgetsOfAllClients(t *testing.T) {
	account := admit.Account{Scope: memory.OwnerShare}
	for _, story := range retrycases.Load(t).Budgets {
		var budget admit.Budget
		for _, step := range story.Steps {
			now := time.Hour + time.Duration(step.AtMs)*time.Millisecond
			for range step.Refused {
				budget.Refused(now, story.Scope, account)
			}
			for range step.Served {
				budget.Served(now, account)
			}
			atOnce, inLine := 0, 0
			for range step.Take {
				if wait, refusal := budget.Take(now, time.Minute, account); wait > 0 {
					inLine++
				} else if refusal == nil {
					atOnce++
				}
			}
			if atOnce != step.AtOnce || inLine != step.InLine {
				t.Errorf("%s: in %+v, %d went at once and %d in line", story.Name, step, atOnce, inLine)
			}
		}
	}
}
