package arrival

import "golang.org/x/sys/unix"

func unacknowledged(fd int) (int, error) {
	return unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NWRITE)
}

const pollHungUp = unix.POLLHUP

func readNow(fd uintptr, buffer []byte) (int, error) { return unix.Read(int(fd), buffer) }

func sendNow(fd uintptr, first, rest []byte) (int, error) {
	return unix.Writev(int(fd), [][]byte{first, rest})
}
