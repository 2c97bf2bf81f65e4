package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

var anHour = client.Lifetime{TTL: time.Hour}

// A user is one owner's view of a client, in one test.
type user struct {
	*client.Client
	t     testing.TB
	ctx   context.Context
	owner string
}

// newUser has the test's name for its owner, so that tests can share a cluster.
func newUser(t testing.TB, cluster *dev.Cluster, options client.Options) user {
	options.Timeout = devtest.Patience
	return user{devtest.Dial(t, cluster, options), t, devtest.Context(t), t.Name()}
}

// split takes a path such as "notes/work/key" apart.
func split(path string) (namespace []string, key string) {
	labels := strings.Split(path, "/")
	return labels[:len(labels)-1], labels[len(labels)-1]
}

func paths(memories []client.Memory) string {
	var all []string
	for _, m := range memories {
		all = append(all, strings.Join(append(m.Namespace, m.Key), "/"))
	}
	return strings.Join(all, " ")
}

func (u user) putRequest(path, value string) client.PutRequest {
	namespace, key := split(path)
	return client.PutRequest{Owner: u.owner, Namespace: namespace, Key: key, Value: json.RawMessage(value), Lifetime: anHour}
}

func (u user) getRequest(path string) client.GetRequest {
	namespace, key := split(path)
	return client.GetRequest{Owner: u.owner, Namespace: namespace, Key: key}
}

func (u user) put(path, value string) client.WriteResult {
	u.t.Helper()
	return must(u.Put(u.ctx, u.putRequest(path, value)))(u.t)
}

func (u user) get(path string) *client.Memory {
	u.t.Helper()
	return must(u.Get(u.ctx, u.getRequest(path)))(u.t).Memory
}

// has returns the paths of the owner's records, last written first.
func (u user) has() string {
	u.t.Helper()
	return paths(must(u.List(u.ctx, client.ListRequest{Owner: u.owner, Limit: client.MaxLimit}))(u.t).Memories)
}

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func errOf[T any](_ T, err error) error { return err }

func refused(t *testing.T, want client.Code, err error) {
	t.Helper()
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Message == "" || !errors.Is(err, want) {
		t.Fatalf("got %v, want %s", err, want)
	}
}

func same[T any](t *testing.T, got, want T) {
	t.Helper()
	if diff := cmp.Diff(want, got); diff != "" {
		t.Fatalf("-want +got:\n%s", diff)
	}
}
