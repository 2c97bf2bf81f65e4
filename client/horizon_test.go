package client_test

import (
	"sync"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/session"
)

// afterDecode runs f whenever the client has a reply's results ready to return,
// which is the worst moment for a pause.
func afterDecode(f func()) client.CallOption {
	return func(r *session.Request) {
		decode := r.Decode
		r.Decode = func(reply session.Reply) error {
			defer f()
			return decode(reply)
		}
	}
}

// The reader stands still with the record in hand for exactly as long as the
// erase takes to be acknowledged.
func pausedReader(t *testing.T, u user) {
	u.put("kept/k", "1")
	for _, validity := range []client.CallOption{client.ValidFor(0), client.ValidFor(client.MaxValidity)} {
		u.put("secret/k", "1")
		pause := afterDecode(sync.OnceFunc(func() { must(u.EraseNamespace(u.ctx, u.owner, []string{"secret"}))(t) }))
		same(t, paths(must(u.List(u.ctx, client.ListRequest{Owner: u.owner}, validity, pause))(t).Memories), "kept/k")
	}
}

func pausedLoop(t *testing.T, u user) {
	for _, path := range []string{"kept/1", "secret/2", "kept/3"} {
		u.put(path, "1")
	}
	var seen []client.Memory
	for m, err := range u.All(u.ctx, client.ListRequest{Owner: u.owner}) {
		if seen = append(seen, must(m, err)(t)); len(seen) == 1 {
			must(u.EraseNamespace(u.ctx, u.owner, []string{"secret"}))(t)
		}
	}
	same(t, paths(seen), "kept/3 kept/1")
}

func eraseWaitsOutValidity(t *testing.T, u user) {
	u.put("k", "1")
	read := must(u.Get(u.ctx, u.getRequest("k"), client.ValidFor(2*client.MaxValidity)))(t)
	same(t, read.Validity.Granted, client.MaxValidity)
	must(u.EraseOwner(u.ctx, u.owner))(t)
	same(t, read.Validity.Lapsed(), true)
}
