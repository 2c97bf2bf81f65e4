package control

import (
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/wire"
)

// advanceMarks orders the marks that shards have asked for, one round at a time. A round
// ends when every shard has logged its order, and the backup target has that.
func (m *Machine) advanceMarks() {
	logged := func(s *wire.ShardReport) bool { return s.Marks >= m.marks.Revision }
	if m.marks.Next != nil && !floor.Everywhere(m.shards, logged) {
		return
	}
	order := wire.MarksOrder{Revision: m.marks.Revision + 1, Settled: m.marks.All()}
	var news wire.Marks
	for i := range m.shards {
		news = news.With(m.shards[i].WantedMarks.Beyond(order.Settled)...)
	}
	if news != nil {
		order.Next = order.Settled.With(news...)
	}
	if news != nil || m.marks.Next != nil {
		m.marks = order
		m.save(layout.ControlMarks.Key(), &m.marks)
	}
}
