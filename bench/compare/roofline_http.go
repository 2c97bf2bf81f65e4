package main

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/tidwall/gjson"
)

// cannedHTTP is the roofline behind the doors. It keeps memories as ready JSON, and checks nothing.
// It relies on a script's keys, which count from zero in each namespace.
type cannedHTTP struct {
	memories map[string][][]byte // by owner and namespace
	head     []byte              // of every reply, up to its length
	scope    []byte
	body     []byte
	wrote    bool // in this request
}

// takeRequest returns the length of the first request, or zero if it is not whole yet.
func (s *rooflineServer) takeRequest(l *link, in []byte) int {
	head, rest, whole := bytes.Cut(in, []byte("\r\n\r\n"))
	if !whole {
		return 0
	}
	_, digits, _ := bytes.Cut(head, []byte("ength: ")) // in either case of Content-Length
	digits, _, _ = bytes.Cut(digits, []byte("\r"))
	length := must(strconv.Atoi(view(digits)))
	if len(rest) < length {
		return 0
	}
	verb, _, _ := bytes.Cut(head[len("POST /v1/memories/"):], []byte(" "))
	s.http.answer(view(verb), gjson.Parse(view(rest[:length])))
	if s.http.wrote {
		s.put(rest[:length], reply{l, s.http.appendReply(nil)})
	} else {
		l.out = s.http.appendReply(l.out)
	}
	return len(in) - len(rest) + length
}

func (c *cannedHTTP) appendReply(out []byte) []byte {
	out = strconv.AppendInt(append(out, c.head...), int64(len(c.body)), 10)
	return append(append(out, "\r\n\r\n"...), c.body...)
}

func (c *cannedHTTP) answer(verb string, request gjson.Result) {
	if c.memories == nil {
		c.memories = map[string][][]byte{}
		c.head = fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nDate: %s\r\nContent-Type: application/json\r\nCache-Control: no-store\r\n"+
			"Lethe-Date: %[1]s\r\nLethe-Valid-For-Ms: 50\r\nContent-Length: ", time.Now().UTC().Format(http.TimeFormat))
	}
	c.body, c.wrote = c.body[:0], false
	owner := request.Get("owner").Raw
	if verb != "batch" {
		c.carryOut(verb, owner, request)
		return
	}
	c.add(`{"results":[`)
	for _, each := range request.Get("operations").ForEach {
		for verb, operation := range each.ForEach {
			c.carryOut(verb.Str, owner, operation)
			c.add(",")
		}
	}
	c.body = bytes.TrimSuffix(c.body, []byte(","))
	c.add("]}")
}

func (c *cannedHTTP) add(text string) { c.body = append(c.body, text...) }

func (c *cannedHTTP) carryOut(verb, owner string, operation gjson.Result) {
	const at, endOfRead = `"2027-01-09T23:25:54.123456Z"`, `"epoch":0,"owner_id":"0123456789abcdef0123456789abcdef"}`
	namespace := operation.Get("namespace").Raw
	c.scope = append(append(c.scope[:0], owner...), namespace...)
	memories := c.memories[string(c.scope)]
	switch verb {
	case "put":
		memory := `{"owner":` + owner + `,"namespace":` + namespace + `,"key":` + operation.Get("key").Raw + `,"value":` + operation.Get("value").Raw +
			`,"revision":1234,"created_at":` + at + `,"updated_at":` + at + `,"expires_at":` + at + `}`
		c.memories[string(c.scope)], c.wrote = append(memories, []byte(memory)), true
		c.add(`{"revision":1234,"expires_at":` + at + `,"epoch":0}`)
	case "get":
		c.add(`{"memory":`)
		c.add(view(memories[operation.Get("key").Int()]))
		c.add("," + endOfRead)
	default:
		c.add(`{"memories":[`)
		for i := len(memories) - 1; i >= max(len(memories)-newest, 0); i-- {
			c.add(view(memories[i]))
			c.add(",")
		}
		c.body = bytes.TrimSuffix(c.body, []byte(","))
		c.add(`],"cursor":null,` + endOfRead)
	}
}
