//go:build faults

package faults_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/host"
)

const keysPerUser = 20

// Users put, get and erase, one call at a time for each owner, and check every answer.
type users struct {
	*testing.T
	all   []*user
	stop  func()
	pause atomic.Int64 // before each call
}

type user struct {
	*client.Client
	name string
	// For each key: the last confirmed value, and those of all writes in doubt. "" is absence.
	sure      [keysPerUser]string
	maybe     [keysPerUser][]string
	confirmed atomic.Int64
}

func startUsers(t *testing.T, cl *client.Client, count int, pause time.Duration) *users {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	us := &users{T: t, stop: func() { cancel(); running.Wait() }}
	t.Cleanup(us.stop)
	us.pause.Store(int64(pause))
	for i := range count {
		u, dice := &user{Client: cl, name: fmt.Sprint("user", i)}, rand.New(rand.NewPCG(uint64(i), 0))
		us.all = append(us.all, u)
		running.Go(func() {
			for host.Sleep(ctx, time.Duration(us.pause.Load())) == nil {
				switch key, kind := dice.IntN(keysPerUser), dice.IntN(100); {
				case kind < 45:
					u.write(ctx, key, fmt.Sprint(dice.Uint32()))
				case kind < 48:
					u.write(ctx, key, "")
				default:
					_ = u.check(ctx, t, key) // a refusal is no wrong answer
				}
			}
		})
	}
	return us
}

func (u *user) write(ctx context.Context, key int, value string) {
	var err error
	if value == "" {
		_, err = u.EraseKey(ctx, client.EraseKeyRequest{Owner: u.name, Key: fmt.Sprint(key)})
	} else {
		_, err = u.Put(ctx, client.PutRequest{Owner: u.name, Key: fmt.Sprint(key), Value: json.RawMessage(value), Lifetime: client.Lifetime{UntilErased: true}})
	}
	if err == nil {
		u.sure[key] = value
		u.confirmed.Add(1)
	} else if errors.Is(err, client.ErrOutcomeUnknown) {
		u.maybe[key] = append(u.maybe[key], value)
	}
}

// check fails the test for a wrong answer, and returns a refusal.
func (u *user) check(ctx context.Context, t *testing.T, key int) error {
	got, err := u.Get(ctx, client.GetRequest{Owner: u.name, Key: fmt.Sprint(key)})
	if err != nil {
		return err
	}
	var value string
	if got.Memory != nil {
		value = string(got.Memory.Value)
	}
	if value != u.sure[key] && !slices.Contains(u.maybe[key], value) {
		t.Errorf("%s/%d is %q, and not %q or one of %q", u.name, key, value, u.sure[key], u.maybe[key])
	}
	return nil
}

// awaitServed returns once every user has had a write confirmed that began after the call.
func (us *users) awaitServed() {
	us.Helper()
	before := map[*user]int64{}
	for _, u := range us.all {
		before[u] = u.confirmed.Load()
	}
	devtest.Eventually(us.T, func() error {
		unserved := slices.DeleteFunc(slices.Clone(us.all), func(u *user) bool { return u.confirmed.Load() > before[u]+1 })
		if len(unserved) > 0 {
			return fmt.Errorf("%d of %d owners have had no write confirmed", len(unserved), len(us.all))
		}
		return nil
	})
}

// verify stops the users, and reads all their keys.
func (us *users) verify() {
	us.Helper()
	us.stop()
	for _, u := range us.all {
		for key := range keysPerUser {
			devtest.Eventually(us.T, func() error { return u.check(us.Context(), us.T, key) })
		}
	}
}
