package node

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Until a node has an agreed time, it cannot tell a peer's expired certificate from a wrong
// clock of its own. Such a peer is undated. It gets no map, and is not believed about one. So the
// node may know none of the present voters, and asks those who write to it for the time.

// Present returns the agreed time, or zero. It is safe for concurrent use.
func (n *Node) Present() memory.Time { return n.clock.Present(n.host.Elapsed()) }

// LoggedTime returns the latest time that any of the node's shards has logged.
func (n *Node) LoggedTime() (latest memory.Time) {
	for _, s := range *n.shards.Load() {
		latest = max(latest, s.state.Time())
	}
	return latest
}

// undatedTopics serve to find the time and the members, and to rejoin.
var undatedTopics = []wire.Topic{
	wire.BeatTopic, wire.BeatBackTopic, wire.LastTimeTopic, wire.ReachedTopic, wire.AddressTopic,
	wire.GenerationTopic, wire.AskTopic, wire.AnswerTopic,
}

func (n *Node) receiveUndated(mail *wire.Mail, now time.Duration) {
	letters := slices.Clone(mail.Letters)
	mail.Letters = slices.DeleteFunc(mail.Letters, func(letter wire.Letter) bool { return !slices.Contains(undatedTopics, letter.Topic) })
	if n.mail.Receive(mail, correspondent{n}, now); n.mail.LastMail(mail.From) != now {
		return
	}
	if !slices.Contains(n.peers.undated, mail.From) {
		n.peers.undated = append(n.peers.undated, mail.From)
		n.meetPeers()
	}
	for _, letter := range letters {
		if letter.Topic == wire.BriefingTopic {
			decoded(letter, n.takeStrangers)
		}
	}
}

// takeStrangers takes only the addresses of members that the node has never heard of.
func (n *Node) takeStrangers(briefing *wire.Briefing) {
	var delta wire.Map
	if json.Unmarshal(briefing.Map, &delta) != nil {
		return
	}
	for _, m := range delta.Members {
		n.mail.TakeStranger(m)
	}
}

// clocksToCompare leaves out the silent peers while any is undated, since they may be long gone.
// Either that peer's certificate has expired, or this node's clock is the one wild one.
func (n *Node) clocksToCompare() []wire.NodeID {
	if n.peers.undated != nil && n.Present() != 0 {
		n.peers.undated = nil
		n.meetPeers()
	}
	if n.peers.undated == nil {
		return n.peers.clocks
	}
	return slices.DeleteFunc(slices.Clone(n.peers.neighbours), func(id wire.NodeID) bool {
		return n.peer(id).heardAt == 0 && !slices.Contains(n.peers.undated, id)
	})
}

// Stop ends the node if its host has found a cause, as in its certificate.
func (n *Node) Stop(cause error) { n.stop(cause) }
