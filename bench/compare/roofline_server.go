package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rooflineVariable makes this program a server of the roofline. It holds its port, and for the leader its followers' too.
const rooflineVariable = "LETHE_COMPARE_ROOFLINE"

const (
	frameHead = 12 // in Lethe's transport: the body's length, and the call's number
	logBytes  = 32 << 20
	blockSize = 4096
	lazyBytes = 32 << 10 // which the third replica is sent at a time
)

// A rooflineServer is one thread that makes only raw system calls. Any failure is a panic.
type rooflineServer struct {
	poller         int
	links          map[int]*link
	follower, lazy *link // nil on a follower

	log      int
	logAt    int
	blocks   []byte // aligned, for direct writes
	unsynced []byte
	unsent   []byte  // to the lazy follower
	puts     []reply // that wait for the next sync
	syncing  []reply // that wait for the follower

	zeros []byte
	http  cannedHTTP
}

type link struct {
	fd      int
	in, out []byte
}

type reply struct {
	to    *link
	bytes []byte
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// rawCall returns a negative number for a failure.
func rawCall(call uintptr, fd int, buf []byte, offset int) int {
	for {
		n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(buf))), uintptr(len(buf)), uintptr(offset), 0, 0)
		if errno != unix.EINTR {
			return int(n)
		}
	}
}

func socketFor(port string) (fd int, address unix.Sockaddr) {
	return must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)), &unix.SockaddrInet4{Port: must(strconv.Atoi(port)), Addr: [4]byte{127, 0, 0, 1}}
}

func serveRoofline(role string) {
	ports := strings.Split(role, ",")
	s := &rooflineServer{poller: must(unix.EpollCreate1(0)), links: map[int]*link{}, zeros: make([]byte, 1<<20)}
	s.log = must(unix.Open("log-"+ports[0], unix.O_CREAT|unix.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0o600))
	s.blocks = must(unix.Mmap(-1, 0, logBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	must(unix.Pwrite(s.log, s.blocks, 0)) // so that no sync has to grow the file
	if len(ports) > 1 {
		s.follower, s.lazy = s.dial(ports[1]), s.dial(ports[2])
	}
	listener, address := socketFor(ports[0])
	must(0, unix.Bind(listener, address))
	must(0, unix.Listen(listener, 512))
	s.watch(listener)
	var events [128]unix.EpollEvent
	for {
		ready, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.poller), uintptr(unsafe.Pointer(&events)), uintptr(len(events)), ^uintptr(0), 0, 0)
		for _, event := range events[:max(int(ready), 0)] {
			if fd := int(event.Fd); fd != listener {
				s.receive(s.links[fd])
			} else if fd, _, err := unix.Accept(listener); err == nil {
				s.watch(fd)
			}
		}
		s.sync()
	}
}

func (s *rooflineServer) dial(port string) *link {
	fd, address := socketFor(port)
	must(0, unix.Connect(fd, address))
	return s.watch(fd)
}

func (s *rooflineServer) watch(fd int) *link {
	must(0, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
	must(0, unix.EpollCtl(s.poller, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
	s.links[fd] = &link{fd: fd, in: make([]byte, 0, 4<<20)}
	return s.links[fd]
}

func (l *link) send(b []byte) {
	for len(b) > 0 {
		n := rawCall(unix.SYS_WRITE, l.fd, b, 0)
		if n < 0 { // its reader will see that it has ended
			return
		}
		b = b[n:]
	}
}

func (s *rooflineServer) receive(l *link) {
	n := rawCall(unix.SYS_READ, l.fd, l.in[len(l.in):cap(l.in)], 0)
	if n <= 0 {
		must(0, unix.Close(l.fd))
		l.fd = -1
		return
	}
	rest, take := l.in[:len(l.in)+n], s.takeFrame
	if bytes.HasPrefix(rest, []byte("POST")) {
		take = s.takeRequest
	}
	for taken := take(l, rest); taken > 0; taken = take(l, rest) {
		rest = rest[taken:]
	}
	l.in = append(l.in[:0], rest...)
	l.send(l.out)
	l.out = l.out[:0]
}

func appendFrame(out, call, body []byte) []byte {
	out = binary.BigEndian.AppendUint32(out, uint32(len(body)))
	return append(append(out, call...), body...)
}

// takeFrame returns the length of the first frame, or zero if it is not whole yet.
func (s *rooflineServer) takeFrame(l *link, in []byte) int {
	if len(in) < frameHead || len(in) < frameHead+int(binary.BigEndian.Uint32(in)) {
		return 0
	}
	call, body := in[4:frameHead], in[frameHead:][:binary.BigEndian.Uint32(in)]
	switch wanted := binary.BigEndian.Uint32(body); {
	case l == s.follower:
		s.acknowledge()
	case l == s.lazy:
	case wanted > 0 && s.follower != nil:
		l.out = appendFrame(l.out, call, s.zeros[:wanted])
	default:
		s.put(body, reply{l, appendFrame(nil, call, s.zeros[:replyBytes])})
	}
	return frameHead + len(body)
}

func (s *rooflineServer) put(record []byte, r reply) {
	s.unsynced, s.puts = append(s.unsynced, record...), append(s.puts, r)
}

// sync writes the puts that have come since the last, while one follower does the same.
func (s *rooflineServer) sync() {
	if len(s.puts) == 0 || len(s.syncing) > 0 {
		return
	}
	s.puts, s.syncing = s.syncing, s.puts
	if s.follower != nil {
		call := s.zeros[:frameHead-4]
		s.follower.send(appendFrame(s.blocks[:0], call, s.unsynced))
		s.unsent = append(s.unsent, s.unsynced...)
		if len(s.unsent) > lazyBytes {
			s.lazy.send(appendFrame(s.blocks[:0], call, s.unsent))
			s.unsent = s.unsent[:0]
		}
	}
	length := (copy(s.blocks, s.unsynced) + blockSize - 1) / blockSize * blockSize
	if s.logAt+length > logBytes {
		s.logAt = 0
	}
	if written := rawCall(unix.SYS_PWRITE64, s.log, s.blocks[:length], s.logAt); written != length {
		panic(fmt.Sprint("the log took ", written, " bytes of ", length))
	}
	s.logAt, s.unsynced = s.logAt+length, s.unsynced[:0]
	if s.follower == nil {
		s.acknowledge()
	}
}

func (s *rooflineServer) acknowledge() {
	for _, r := range s.syncing {
		r.to.send(r.bytes)
	}
	s.syncing = s.syncing[:0]
}
