package node

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Present returns the agreed time, or zero. It is safe for concurrent use.
func (n *Node) Present() memory.Time { return n.clock.Present(n.host.Elapsed()) }

// undatedTopics are taken from a peer whose certificate cannot be judged without an agreed
// time. They serve to find that time, and the members, and to rejoin. None carries a record.
var undatedTopics = []wire.Topic{
	wire.BeatTopic, wire.BeatBackTopic, wire.LastTimeTopic,
	wire.AddressTopic, wire.CheckInTopic, wire.BriefingTopic, wire.BarredTopic,
	wire.GenerationTopic, wire.AskTopic, wire.AnswerTopic,
}

func needsDates(letter wire.Letter) bool { return !slices.Contains(undatedTopics, letter.Topic) }

// Stop ends the node if its host has found a cause, as in its certificate.
func (n *Node) Stop(cause error) { n.stop(cause) }
