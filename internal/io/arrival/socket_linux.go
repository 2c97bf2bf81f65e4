package arrival

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const pollHungUp = unix.POLLRDHUP

// The scheduler is not told of a system call that moves little, since it cannot block.
// Telling it would wake its monitor thread, which costs more than the call.
const quietReadBytes, quietSendBytes = 32 << 10, 256 << 10

func readNow(fd uintptr, buffer []byte) (int, error) {
	if len(buffer) > quietReadBytes || len(buffer) == 0 {
		return unix.Read(int(fd), buffer)
	}
	return moved(unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0))
}

func sendNow(fd uintptr, first, rest []byte) (int, error) {
	if len(first)+len(rest) > quietSendBytes {
		return unix.Writev(int(fd), [][]byte{first, rest})
	}
	parts := [...]unix.Iovec{{Base: unsafe.SliceData(first)}, {Base: unsafe.SliceData(rest)}}
	parts[0].SetLen(len(first))
	parts[1].SetLen(len(rest))
	message := unix.Msghdr{Iov: &parts[0]}
	message.SetIovlen(len(parts))
	return moved(unix.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL))
}

func moved(bytes, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(bytes), nil
}

func unacknowledged(fd int) (int, error) {
	n, err := unix.IoctlGetUint32(fd, unix.SIOCOUTQ)
	return int(n), err
}
