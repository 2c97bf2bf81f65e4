package bench

import (
	"fmt"
	"sync"

	"github.com/lanternway/lethe/internal/verify/ledger"
)

// A judge has a ledger for each collection. It is safe for concurrent use.
type judge struct {
	data    *data
	faults  *faults
	ledgers []lockedLedger
}

type lockedLedger struct {
	sync.Mutex
	ledger.Ledger
	puts []ledger.ID // of turns, roughly oldest first
}

func newJudge(d *data, f *faults, callersRank bool) *judge {
	j := &judge{d, f, make([]lockedLedger, d.Owners*len(d.namespaces))}
	for i := range j.ledgers {
		j.ledgers[i].Ledger = ledger.Ledger{Lifetime: d.lifetime, CallersRank: callersRank}
	}
	return j
}

func (j *judge) with(c collection, use func(*ledger.Ledger)) {
	l := &j.ledgers[c]
	l.Lock()
	defer l.Unlock()
	use(&l.Ledger)
}

func (j *judge) observe(c collection, call *ledger.Call) {
	j.with(c, func(l *ledger.Ledger) {
		if call.Operation == ledger.Put && call.Code == "" && call.Shown[0].ID >= firstPutID {
			j.ledgers[c].puts = append(j.ledgers[c].puts, call.Shown[0].ID)
		}
		if wrong := l.Judge(call); wrong != nil {
			scope := j.data.scope(c)
			j.faults.noteWrong(fmt.Sprintf("owner %s, namespace %v: %s", scope.Owner, scope.Namespace, wrong.What))
		}
	})
}

// older deals out each owner's live records of turns among some processes, and
// returns one's share. It has at least one record of each owner that has any.
func (j *judge) older(process, processes int) [][]ledger.ID {
	shares, oldest := make([][]ledger.ID, j.data.Owners), j.data.putID(j.data.now()-j.data.Lifetime, 0)
	for owner := range shares {
		l := &j.ledgers[j.data.collection(owner, 0)]
		l.Lock()
		for len(l.puts) > 0 && l.puts[0] < oldest {
			l.puts = l.puts[1:]
		}
		for i := process % max(len(l.puts), 1); i < len(l.puts); i += processes {
			shares[owner] = append(shares[owner], l.puts[i])
		}
		l.Unlock()
	}
	return shares
}

// erasing sends the erase that begin has entered into a ledger.
func (j *judge) erasing(c collection, begin func(*ledger.Ledger, ledger.Moment) func(ledger.Moment), send func() error) error {
	var acknowledge func(ledger.Moment)
	j.with(c, func(l *ledger.Ledger) { acknowledge = begin(l, j.data.now()) })
	if err := send(); err != nil {
		return fmt.Errorf("erasing: %w", err)
	}
	j.with(c, func(*ledger.Ledger) { acknowledge(j.data.now()) })
	return nil
}

// erased counts the records that erases have covered.
func (j *judge) erased() (count int) {
	for c := range j.ledgers {
		j.with(collection(c), func(l *ledger.Ledger) { count += l.Erased() })
	}
	return count
}
