package peers

import (
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/wire"
)

// Founders whose disks have all been emptied look just like those of a new cluster. Only the cluster that
// runs on without them can tell, by the mail that it still sends them. So an empty founder first listens for
// that, and takes no part in a founding while it hears any. A founding needs each control voter's answer.

const (
	// ListenFor is enough for a control group's leader to miss a member, and to hail it.
	ListenFor = Lately + hailSilentEvery + 100*time.Millisecond
	// claimLasts covers the hails of older binaries, and a change of that leader.
	claimLasts = 3 * callOutEvery
	// foundersMeetWithin is how long an empty founder hears nobody before it doubts that it is one.
	foundersMeetWithin = 10 * time.Second
)

// noteClaim takes any mail. It may be another cluster's, so the node does not join by itself.
func (o *Office) noteClaim(mail *wire.Mail, now time.Duration) {
	if o.clusterID() != "" || mail.Cluster == 0 || mail.To != o.cfg.ID {
		return
	}
	o.listensUntil = max(o.listensUntil, now+claimLasts)
	if o.suggested || now-o.cfg.StartedAt < 2*callOutEvery {
		return
	}
	for _, letter := range mail.Letters {
		var said wire.Addresses
		isHail := letter.Topic == wire.AddressTopic && codec.Decode(letter.Body, &said) == nil && len(said.Nodes) == 1
		if isHail && said.Nodes[0].Address != o.listedAddress(mail.From) { // a fellow founder brings it the map
			o.suggested = true
			o.cfg.Logger.Warn("this node has an empty store, and a cluster that it does not know takes it for a member, so it founds no other; "+
				"stop that cluster's nodes if it is to be replaced, or else stop this one and start it with --id, --listen and --join", "join", said.Nodes[0].Address)
		}
	}
}

// holdsUpFounding reports whether a letter is a step of one that must wait. A founder that has
// since been started with --join still has its first control replica, and must never take such a step.
func (o *Office) holdsUpFounding(mail *wire.Mail, letter wire.Letter, now time.Duration) bool {
	if mail.Cluster != 0 || letter.Topic != wire.AskTopic && letter.Topic != wire.AnswerTopic {
		return false
	}
	joined, mark := o.node.Cluster()
	return mark == 0 && (joined != "" || now < o.listensUntil)
}

// suggestJoiningIfAlone is for a founder on a new address too. Its hails name no cluster, so nobody answers them.
func (o *Office) suggestJoiningIfAlone(now time.Duration) {
	if o.clusterID() != "" || len(o.cfg.Founders) < 2 || o.suggested || now-o.cfg.StartedAt < foundersMeetWithin || o.HearsAnyone(now) {
		return
	}
	o.suggested = true
	o.cfg.Logger.Warn("this node has an empty store, and hears none of the other nodes of --peers; " +
		"if their cluster already runs, and this node's address is new or they were replaced, start it with --id, --listen and --join")
}
