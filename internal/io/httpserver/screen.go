package httpserver

import (
	"bytes"
	"strconv"
	"time"
)

// Most of what a refusal costs is the server's own work on the request, and a flood of them would
// leave no time for anything else. So a Screen may answer a small request before the server has seen it.
//
// That needs to know where requests begin, exactly as the server does. It follows a connection only
// while its requests are of the plainest form and come one at a time. After any other it keeps out for good.

// A Screen returns the whole HTTP reply that refuses a request, or nil to let it pass.
type Screen func(Glimpse) (refusal []byte)

// A Glimpse is a POST that has come in one piece. Its bytes are only lent.
type Glimpse struct {
	Path, Authorization, APIKey, Body []byte
	Timed                             bool // it tells a timeout
}

// framing is where a connection's input stands.
type framing struct {
	head       []byte // the start of one that is not whole yet
	owed       int    // bytes of a body that are yet to come
	unanswered int    // requests that the server has got
	lost       bool
}

// follow takes in the next bytes. It reports true if they are one request, and the server has no other.
func (f *framing) follow(data []byte) (_ Glimpse, alone bool) {
	if f.lost || f.owed > 0 {
		f.owed -= len(data)
		f.lost = f.lost || f.owed < 0
		return Glimpse{}, false
	}
	alone = len(f.head) == 0 && f.unanswered == 0
	if len(f.head) > 0 {
		data = append(f.head, data...)
	}
	head, body, whole := bytes.Cut(data, []byte("\r\n\r\n"))
	if f.head = nil; !whole {
		if f.lost = len(data) >= serverBufferBytes; !f.lost {
			f.head = bytes.Clone(data)
		}
		return Glimpse{}, false
	}
	g, length, plain := parseHead(head)
	f.owed, f.unanswered, g.Body = length-len(body), f.unanswered+1, body
	f.lost = !plain || f.owed < 0
	return g, alone && plain && f.owed == 0 && g.Path != nil
}

// parseHead gives a Path only to a POST.
func parseHead(head []byte) (g Glimpse, length int, plain bool) {
	crlf := []byte("\r\n")
	if lines := bytes.Count(head, crlf); bytes.Count(head, crlf[:1]) != lines || bytes.Count(head, crlf[1:]) != lines {
		return g, 0, false
	}
	line, fields, _ := bytes.Cut(head, crlf)
	line, plain = bytes.CutSuffix(line, []byte(" HTTP/1.1"))
	if path, post := bytes.CutPrefix(line, []byte("POST ")); post {
		g.Path = path
	}
	for lengths := 0; len(fields) > 0 && plain; {
		line, fields, _ = bytes.Cut(fields, crlf)
		name, value, _ := bytes.Cut(line, []byte(":"))
		is := func(want string) bool { return len(name) == len(want) && bytes.EqualFold(name, []byte(want)) }
		switch value = bytes.Trim(value, " "); {
		case bytes.ContainsAny(name, " \t"), is("Transfer-Encoding"), is("Expect"):
			plain = false
		case is("Connection"):
			plain = bytes.EqualFold(value, []byte("keep-alive"))
		case is("Content-Length"):
			parsed, err := strconv.ParseUint(string(value), 10, 31)
			lengths++
			length, plain = int(parsed), err == nil && lengths == 1
		case is("Authorization"):
			g.Authorization = value
		case is("Lethe-Timeout-Ms"):
			g.Timed = true
		case is("X-Api-Key"):
			g.APIKey = value
		}
	}
	return g, length, plain
}

// readScreened returns only what the screen lets pass.
func (c *headConn) readScreened(buffer []byte) (int, error) {
	for {
		n, err := c.Conn.Read(buffer)
		glimpse, alone := c.framing.follow(buffer[:n])
		if !alone || err != nil {
			return n, err
		}
		refusal := c.screen(glimpse)
		if refusal == nil {
			return n, nil
		}
		c.framing.unanswered--
		if _, err := c.Write(refusal); err != nil {
			return 0, err
		}
		// The server still waits for the request that has been answered, and would soon hang up.
		c.place.Await(idleLimit + headerLimit)
		if err := c.SetReadDeadline(time.Now().Add(idleLimit)); err != nil {
			return 0, err
		}
	}
}
