package transport

import (
	"runtime"
	"slices"
)

// inlineBytes is the most that a sender writes itself. More would hold it up.
const inlineBytes = 256 << 10

// flush is a sender's turn as the writer: one write, which never blocks. A yield
// lets the goroutines that are ready to run share it.
func (c *conn) flush(yield bool) {
	if yield {
		runtime.Gosched()
	}
	c.mu.Lock()
	if yield {
		c.company.Note(c.lastCall > c.written+1)
	}
	var batch *[]byte
	if c.queuedBytes() <= inlineBytes {
		batch = c.takeQueued()
	}
	c.mu.Unlock()

	if batch != nil {
		_, err := c.stream.Write(*batch)
		if recycle(batch); err != nil {
			c.end(err)
			return
		}
	}
	if !c.stopWriting() {
		c.wakeWriter <- struct{}{}
	}
}

// writeAll writes until nothing is left, however long the socket takes.
func (c *conn) writeAll() error {
	for more := true; more; more = !c.stopWriting() {
		if err := c.socket.drain(); err != nil {
			return err
		}
		runtime.Gosched()
		c.mu.Lock()
		batch := c.takeQueued()
		c.mu.Unlock()
		if batch == nil {
			continue
		}
		for part := range slices.Chunk(*batch, inlineBytes) {
			if _, err := c.stream.Write(part); err != nil {
				return err
			}
			if err := c.socket.drain(); err != nil {
				return err
			}
		}
		recycle(batch)
	}
	return nil
}

// takeQueued needs the lock.
func (c *conn) takeQueued() (batch *[]byte) {
	batch, c.queued, c.written = c.queued, nil, c.lastCall
	return batch
}

// stopWriting gives up the role, unless something is left to write.
func (c *conn) stopWriting() (stopped bool) {
	backedUp := c.socket.backedUp()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writing = backedUp || c.queued != nil
	return !c.writing
}

func recycle(batch *[]byte) {
	if cap(*batch) <= keptBufferBytes {
		*batch = (*batch)[:0]
		buffers.Put(batch)
	}
}
