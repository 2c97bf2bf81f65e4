package transport

import (
	"time"

	"github.com/lanternway/lethe/internal/io/ration"
	"github.com/lanternway/lethe/internal/wire"
)

// How long a server waits for a client, while it has room to.
const (
	greetingLimit = 10 * time.Second // for its first frame to begin
	transferLimit = 30 * time.Second // for a frame to arrive whole, or replies to be taken
	idleLimit     = 3 * time.Minute  // a Pool has closed the connection by then
)

// rations are what all of a server's connections may hold together. Mail has its
// own, so that no client is ever in the way of replication.
type rations struct {
	connections, calls, mail, replies *ration.Room
	parts                             *ration.Room // small calls whose end has not arrived
	readBuffers                       *ration.Room // nobody is put out of it; a connection does without
}

func newRations(memoryBytes int64, secure bool) *rations {
	connectionBytes := int64(ration.PlainConnectionBytes)
	if secure {
		connectionBytes = ration.TLSConnectionBytes
	}
	return &rations{
		connections: ration.NewRoom(ration.Connections(memoryBytes, connectionBytes)),
		parts:       ration.NewRoom(memoryBytes / 32),
		readBuffers: ration.NewRoom(memoryBytes / 32),
		calls:       ration.NewRoom(max(memoryBytes/16, 2*wire.MaxRequestBytes)),
		mail:        ration.NewRoom(max(memoryBytes/16, wire.MaxMailBytes)),
		replies:     ration.NewRoom(max(memoryBytes/16, 2*wire.MaxRequestBytes)),
	}
}

func (r *rations) all() []*ration.Room {
	return []*ration.Room{r.connections, r.calls, r.mail, r.replies, r.parts}
}
