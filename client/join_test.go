package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestJoinedReadsAnswerAsLoneOnesDo(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 1})
	for name, test := range map[string]func(*testing.T, user){
		"EachGetsItsOwn":          eachGetsItsOwn,
		"OneBadReadFailsAlone":    oneBadReadFailsAlone,
		"LargePagesStayWhole":     largePagesStayWhole,
		"TheLeaderGivesUp":        theLeaderGivesUp,
		"ALapsedReplyIsReadAgain": aLapsedReplyIsReadAgain,
		"EachSeesItsOwnWrite":     eachSeesItsOwnWrite,
	} {
		t.Run(name, func(t *testing.T) { test(t, newUser(t, cluster, client.Options{})) })
	}
}

func TestJoinedReadsThatRunOutOfTimeNameTheCause(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 1})
	u := newUser(t, cluster, client.Options{})
	u.put("k", "1")
	cluster.Nodes[0].Kill()
	namesTheNode := func(err error) bool { return strings.Contains(fmt.Sprint(err), cluster.Addresses()[0]) }
	devtest.Eventually(t, func() error {
		ctx, cancel := context.WithTimeout(u.ctx, 500*time.Millisecond)
		defer cancel()
		var err error
		if leaders := u.ReadTogether(ctx, u.owner, func() {}, func() { _, err = u.Get(ctx, u.getRequest("k")) }); !namesTheNode(leaders) {
			return fmt.Errorf("no try has failed in time: %w", leaders)
		}
		if !errors.Is(err, context.DeadlineExceeded) || !namesTheNode(err) {
			t.Errorf("got %v", err)
		}
		return nil
	})
}

func TestAJoinedGetIsServedThoughAnotherWaitsForTheBackupTarget(t *testing.T) {
	t.Parallel()
	cluster, target := devtest.Start(t, dev.Config{Nodes: 1}), filepath.Join(t.TempDir(), "target")
	u := newUser(t, cluster, client.Options{})
	u.put("live", "1")
	u.put("short", "1")
	must(u.SetBackupTarget(u.ctx, client.BackupTarget{Location: target}))(t)
	devtest.Eventually(t, func() error {
		if kept := must(u.Backups(u.ctx))(t).Kept; len(kept) == 0 || !kept[0].Complete {
			return errors.New("no backup is complete")
		}
		return nil
	})
	if err := os.Rename(target, target+".away"); err != nil {
		t.Fatal(err)
	}
	devtest.Eventually(t, func() error {
		ctx, cancel := context.WithTimeout(u.ctx, 3*time.Second)
		defer cancel()
		_, _ = u.Touch(ctx, client.TouchRequest{Owner: u.owner, Key: "short", Lifetime: client.Lifetime{TTL: time.Millisecond}}) // it cannot be confirmed
		if _, err := u.Get(u.ctx, u.getRequest("missing")); !errors.Is(err, client.ErrUnavailable) {
			return fmt.Errorf("a get of a missing record does not wait for the target: %w", err)
		}
		return nil
	})

	u.finds("live", "1")()
	_ = u.ReadTogether(u.ctx, u.owner, func() {}, func() { // its leader gets a missing record, and so must wait
		if _, err := u.Get(u.ctx, u.getRequest("live")); err != nil {
			t.Errorf("the get of a live record fails: %v", err)
		}
	})
}

// finds returns a read that wants a value, or "" for none.
func (u user) finds(path, want string) func() {
	return func() {
		found, err := u.Get(u.ctx, u.getRequest(path))
		if err != nil || (found.Memory == nil) != (want == "") || want != "" && string(found.Memory.Value) != want {
			u.t.Errorf("%s: got %+v and %v, want %q", path, found.Memory, err, want)
		}
	}
}

func (u user) lists(namespace string, want int) func() {
	return func() {
		if page, err := u.List(u.ctx, client.ListRequest{Owner: u.owner, Namespace: []string{namespace}}); err != nil || len(page.Memories) != want {
			u.t.Errorf("%s: got %d memories and %v, want %d", namespace, len(page.Memories), err, want)
		}
	}
}

func eachGetsItsOwn(_ *testing.T, u user) {
	u.put("a/1", "1")
	u.put("a/2", "2")
	u.put("b/3", "3")
	_ = u.ReadTogether(u.ctx, u.owner, func() {}, u.finds("a/1", "1"), u.finds("a/2", "2"), u.finds("a/3", ""), u.lists("a", 2), u.lists("b", 1))
}

func oneBadReadFailsAlone(t *testing.T, u user) {
	u.put("k", "1")
	_ = u.ReadTogether(u.ctx, u.owner, func() {}, u.finds("k", "1"), func() {
		if err := errOf(u.Get(u.ctx, u.getRequest(""))); client.CodeOf(err) != client.ErrInvalidRequest || strings.Contains(err.Error(), "operation") {
			t.Errorf("a get without a key: %v", err)
		}
	})
}

func largePagesStayWhole(_ *testing.T, u user) {
	for i := range 10 {
		u.put(fmt.Sprint("a/", i), `"`+strings.Repeat("x", 200<<10)+`"`)
	}
	_ = u.ReadTogether(u.ctx, u.owner, func() {}, slices.Repeat([]func(){u.lists("a", 10)}, 4)...)
}

func theLeaderGivesUp(_ *testing.T, u user) {
	u.put("k", "1")
	ended, end := context.WithCancel(u.ctx)
	end()
	_ = u.ReadTogether(ended, u.owner, func() {}, u.finds("k", "1"))
}

func aLapsedReplyIsReadAgain(t *testing.T, u user) {
	u.put("k", "1")
	erase := func() { must(u.EraseKey(u.ctx, client.EraseKeyRequest{Owner: u.owner, Key: "k"}))(t) }
	_ = u.ReadTogether(u.ctx, u.owner, erase, u.finds("k", ""))
}

func eachSeesItsOwnWrite(t *testing.T, u user) {
	var callers sync.WaitGroup
	for caller := range 16 {
		callers.Go(func() {
			for i := range 30 {
				key, value := fmt.Sprint(caller), fmt.Sprint(i)
				if _, err := u.Put(u.ctx, u.putRequest(key, value)); err != nil {
					t.Error(err)
				}
				u.finds(key, value)()
			}
		})
	}
	callers.Wait()
}
