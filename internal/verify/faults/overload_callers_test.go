//go:build faults && spiral

package faults_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/edge/api"
)

// Each owner has so many namespaces, with so many memories in each.
const topics, notesInTopic = 6, 5

var (
	errWrong = errors.New("a wrong answer")
	noteText = strings.Repeat("likes green tea ", 24)
)

// A way is how a tenant reaches the cluster.
type way interface {
	// recall reads all of an owner's topics, and three notes by name. Newest is of the first topic.
	recall(by time.Time, owner string) (found int, newest uint64, _ error)
	note(by time.Time, owner, key string) (revision uint64, _ error)
	forget(by time.Time, owner, key string) error
}

type overGo struct{ *client.Client }

var recallOperations = func() (all []client.Operation) {
	for topic := range topics {
		all = append(all, client.ListRequest{Namespace: []string{fmt.Sprint(topic)}, Limit: 20})
	}
	for topic := range 3 {
		all = append(all, client.GetRequest{Namespace: []string{fmt.Sprint(topic)}, Key: "0"})
	}
	return all
}()

func noteOf(owner string, topic int, key string) client.PutRequest {
	return client.PutRequest{Owner: owner, Namespace: []string{fmt.Sprint(topic)}, Key: key, Value: []byte(`"` + noteText + `"`), Lifetime: client.Lifetime{TTL: time.Hour}}
}

func (c overGo) recall(by time.Time, owner string) (found int, newest uint64, _ error) {
	ctx, cancel := context.WithDeadline(context.Background(), by)
	defer cancel()
	batch, err := c.Batch(ctx, owner, recallOperations)
	for i, result := range batch.Results {
		if result.List != nil && len(result.List.Memories) > 0 {
			if found += len(result.List.Memories); i == 0 {
				newest = result.List.Memories[0].Revision
			}
		} else if result.Get != nil && result.Get.Memory != nil {
			found++
		}
	}
	return found, newest, err
}

func (c overGo) note(by time.Time, owner, key string) (uint64, error) {
	ctx, cancel := context.WithDeadline(context.Background(), by)
	defer cancel()
	written, err := c.Put(ctx, noteOf(owner, 0, key))
	return written.Revision, err
}

func (c overGo) forget(by time.Time, owner, key string) error {
	ctx, cancel := context.WithDeadline(context.Background(), by)
	defer cancel()
	_, err := c.EraseKey(ctx, client.EraseKeyRequest{Owner: owner, Namespace: []string{"0"}, Key: key})
	return err
}

// overHTTP is the rudest caller: it tells no timeout, heeds no refusal, and opens a connection
// whenever none is free. It is also cheaper than http.Client, which could not outrun a gateway.
type overHTTP struct {
	address, key string

	mu    sync.Mutex
	free  []*socket
	inUse int
}

type socket struct {
	net.Conn
	replies *bufio.Reader
	body    bytes.Buffer
	ended   bool // by the gateway, as after a slow request
}

const mostSockets = 10_000

var errNoSocket = errors.New("unsent: every connection is in use")

func (c *overHTTP) borrow(by time.Time) (s *socket, _ error) {
	c.mu.Lock()
	if c.inUse++; len(c.free) > 0 {
		s, c.free = c.free[len(c.free)-1], c.free[:len(c.free)-1]
	}
	tooMany := c.inUse > mostSockets
	if c.mu.Unlock(); s != nil {
		return s, nil
	} else if tooMany {
		return nil, errNoSocket
	}
	conn, err := (&net.Dialer{Deadline: by, KeepAlive: -1}).Dial("tcp", c.address)
	if err != nil {
		return nil, err
	}
	return &socket{Conn: conn, replies: bufio.NewReader(conn)}, nil
}

func (c *overHTTP) giveBack(s *socket) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.inUse--; s != nil && s.ended {
		s.Close()
	} else if s != nil {
		c.free = append(c.free, s)
	}
}

func (c *overHTTP) hangUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.free {
		s.Close()
	}
	c.free = nil
}

// post lends a good reply to read, unless that is nil.
func (c *overHTTP) post(by time.Time, path, body string, read func([]byte)) error {
	s, err := c.borrow(by)
	defer func() { c.giveBack(s) }()
	if err != nil {
		return err
	}
	status, err := s.exchange(by, fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nX-Api-Key: %s\r\nContent-Length: %d\r\n\r\n%s", path, c.key, len(body), body))
	switch {
	case err != nil:
		s.Close()
		s = nil
	case status != http.StatusOK:
		refusal := gjson.GetManyBytes(s.body.Bytes(), "error.code", "error.message")
		err = &client.Error{Code: client.Code(refusal[0].Str), Message: refusal[1].Str}
	case read != nil:
		read(s.body.Bytes())
	}
	return err
}

func (s *socket) exchange(by time.Time, request string) (status int, _ error) {
	_ = s.SetDeadline(by) // the write fails too
	if _, err := io.WriteString(s, request); err != nil {
		return 0, err
	}
	reply, err := http.ReadResponse(s.replies, nil)
	if err != nil {
		return 0, err
	}
	defer reply.Body.Close()
	s.body.Reset()
	s.ended = reply.Close
	_, err = s.body.ReadFrom(reply.Body)
	return reply.StatusCode, err
}

var recallJSON = func() string {
	var all []string
	for topic := range topics {
		all = append(all, fmt.Sprintf(`{"list":{"namespace":["%d"],"limit":20}}`, topic))
	}
	for topic := range 3 {
		all = append(all, fmt.Sprintf(`{"get":{"namespace":["%d"],"key":"0"}}`, topic))
	}
	return strings.Join(all, ",")
}()

func (c *overHTTP) recall(by time.Time, owner string) (found int, newest uint64, err error) {
	err = c.post(by, api.PathBatch, `{"owner":"`+owner+`","operations":[`+recallJSON+`]}`, func(reply []byte) {
		found, newest = bytes.Count(reply, []byte(`"owner":"`+owner+`"`)), gjson.GetBytes(reply, "results.0.memories.0.revision").Uint()
	})
	return found, newest, err
}

func (c *overHTTP) note(by time.Time, owner, key string) (uint64, error) {
	return c.put(by, owner, key, noteText)
}

func (c *overHTTP) put(by time.Time, owner, key, text string) (revision uint64, err error) {
	err = c.post(by, api.PathPut, `{"owner":"`+owner+`","namespace":["0"],"key":"`+key+`","ttl_seconds":3600,"value":"`+text+`"}`, func(reply []byte) {
		revision = gjson.GetBytes(reply, "revision").Uint()
	})
	return revision, err
}

func (c *overHTTP) forget(by time.Time, owner, key string) error {
	return c.post(by, api.PathErase, `{"owner":"`+owner+`","scope":"key","namespace":["0"],"key":"`+key+`"}`, nil)
}
