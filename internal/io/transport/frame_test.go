package transport

import (
	"bytes"
	"testing"
	"testing/iotest"
)

func (r *frameReader) next() (call uint64, frame []byte, err error) {
	call, size, err := r.header()
	if err == nil {
		frame, err = r.body(size, func(int) bool { return true })
	}
	return call, frame, err
}

// Whatever the reader accepts must be exactly what the writer would have written.
func FuzzFrameReader(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, 1, []byte("hello")), oneWay, nil))
	f.Add(appendFrame(nil, 1, []byte("cut short"))[:15])
	f.Add([]byte("GET / HTTP/1.1\r\nHost: lethe\r\n\r\n"))
	f.Add([]byte{2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 'x'})
	f.Fuzz(func(t *testing.T, stream []byte) {
		frames := newFrameReader(iotest.HalfReader(bytes.NewReader(stream)))
		var again []byte
		for {
			call, frame, err := frames.next()
			if err != nil {
				break
			}
			again = appendFrame(again, call, frame)
		}
		if !bytes.HasPrefix(stream, again) {
			t.Fatalf("read %q from %q", again, stream)
		}
	})
}

func FuzzFramesRoundTrip(f *testing.F) {
	f.Add(uint64(1), []byte("hello"))
	f.Add(uint64(oneWay), []byte{})
	f.Fuzz(func(t *testing.T, call uint64, frame []byte) {
		frames := newFrameReader(iotest.OneByteReader(bytes.NewReader(appendFrame(appendFrame(nil, call, frame), call, frame))))
		for range 2 {
			if gotCall, got, err := frames.next(); err != nil || gotCall != call || !bytes.Equal(got, frame) {
				t.Fatalf("got %d, %q, %v", gotCall, got, err)
			}
		}
	})
}
