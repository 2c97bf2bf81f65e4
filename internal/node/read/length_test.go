package read

import (
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// A treadmill is a host, and a store whose every key takes it 10 µs.
type treadmill struct {
	Host
	packed.Reader
	now  time.Duration
	keys int
	job  func()
}

func (m *treadmill) Go(f func())            { m.job = f }
func (m *treadmill) Elapsed() time.Duration { return m.now }

func (m *treadmill) Scan(kv.Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for range m.keys {
			if m.now += 10 * time.Microsecond; !yield(nil, nil) {
				return
			}
		}
	}
}

func TestAHugeReadMakesWayForLongOnes(t *testing.T) {
	m := new(treadmill)
	n := NewServer(m, nil, 0, 2)
	scan := func(keys int, meanwhile func()) (ran, whole bool) {
		n.offLoop(&Request{length: long}, func(p *pace) {
			m.keys = keys
			for range p.reader(m).Scan(kv.Span{}) {
				keys--
			}
			if ran, whole = true, keys == 0; whole == p.overrun {
				t.Errorf("%d keys were left out, and overrun is %v", keys, p.overrun)
			}
			meanwhile()
		})
		if job := m.job; job != nil {
			m.job = nil
			job()
		}
		return ran, whole
	}
	_, whole := scan(2*hugeKeys, func() {
		if ran, whole := scan(hugeKeys/2, func() {}); !ran || !whole {
			t.Error("a long read waits for a huge one")
		}
		if _, whole := scan(2*hugeKeys, func() {}); whole {
			t.Error("two huge reads run in one lane")
		}
	})
	if !whole || n.lanes[long].Held()+n.lanes[huge].Held() != 0 {
		t.Error("a huge read with a free lane was cut short, or kept its lane")
	}
}

func TestATurnsReadsInOneBatchAreShort(t *testing.T) {
	lists, gets := slices.Repeat([]wire.Op{{Kind: wire.List, Limit: 20}}, 6), slices.Repeat([]wire.Op{{Kind: wire.Get}}, 3)
	req := Request{Request: wire.Request{Ops: slices.Concat(lists, gets)}}
	if req.likelyLength() != short {
		t.Error("six lists of 20 and three gets take a lane")
	}
	if req.Ops[0].Limit = wire.MaxLimit; req.likelyLength() != long {
		t.Error("the longest list takes no lane")
	}
}

func TestAHugeReadEndsWhenNobodyWaitsForIt(t *testing.T) {
	m := new(treadmill)
	n := NewServer(m, nil, 0, 2)
	n.offLoop(&Request{length: long}, func(p *pace) {
		for p.spend(1<<20) && m.now < time.Hour {
			m.now += time.Millisecond
		}
		const clientsWait = time.Minute // and would then report that the cluster is unavailable
		if p.refusal != errTooLong || m.now.Round(time.Second) != longestRead || m.now >= clientsWait {
			t.Errorf("the read went on for %s", m.now)
		}
	})
	if m.job(); n.lanes[long].Held()+n.lanes[huge].Held() != 0 {
		t.Error("the read kept its lane")
	}
}

func TestAHugeReadGivesOthersTheirTurnEverMoreSeldom(t *testing.T) {
	m := new(treadmill)
	n, req := NewServer(m, nil, 0, 2), &Request{length: huge}
	for _, turn := range []time.Duration{2 * time.Second, 4 * time.Second} {
		began, served := m.now, false
		n.offLoop(req, func(p *pace) {
			n.offLoop(&Request{Request: wire.Request{Owner: "other"}, length: huge}, func(*pace) { served = true })
			for p.spend(1 << 20) {
				m.now += time.Millisecond
			}
		})
		m.job()
		if m.job(); !served || (m.now-began).Round(time.Second) != turn {
			t.Fatalf("another owner has waited for %s, want %s", m.now-began, turn)
		}
	}
}

func TestAReadOfFewButCostlyBytesLeavesItsLane(t *testing.T) {
	for name, step := range map[string]struct {
		bytes int
		takes time.Duration
	}{"text that is slow to fold": {1 << 20, time.Second}, "large embeddings": {keyBytes, 200 * time.Microsecond}} {
		m := new(treadmill)
		n := NewServer(m, nil, 0, 2)
		n.offLoop(&Request{length: long}, func(p *pace) {
			for p.spend(step.bytes) && n.lanes[long].Held() > 0 {
				m.now += step.takes
			}
		})
		if m.job(); m.now > time.Second {
			t.Errorf("a search of %s kept an ordinary lane for %s", name, m.now)
		}
	}
}

func TestAScanStopsAtItsCallersDeadline(t *testing.T) {
	m := new(treadmill)
	NewServer(m, nil, 0, 2).offLoop(&Request{length: long, Deadline: time.Second}, func(p *pace) {
		for p.spend(1<<20) && m.now < time.Hour {
			m.now += time.Millisecond
		}
		if p.refusal != ErrLate {
			t.Errorf("it gets %v", p.refusal)
		}
	})
	if m.job(); m.now != time.Second {
		t.Errorf("it went on for %s", m.now)
	}
}

func (m *treadmill) ElapsedUnderLock() time.Duration { return m.Elapsed() }
