package watchers

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// thisProgram is the one that runs, even if an upgrade has replaced its file. So a worker is always of its pool's build.
const thisProgram = "/proc/self/exe"

// socketPair returns the ends of a new socket, which carries packets or else a stream.
func socketPair(packets bool) (ours *net.UnixConn, theirs *os.File, _ error) {
	kind := syscall.SOCK_STREAM
	if packets {
		kind = syscall.SOCK_SEQPACKET
	}
	ends, err := syscall.Socketpair(syscall.AF_UNIX, kind|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	theirs = os.NewFile(uintptr(ends[1]), "a worker's end")
	ours, err = unixConn(os.NewFile(uintptr(ends[0]), "the pool's end"))
	if err != nil {
		return nil, nil, errors.Join(err, theirs.Close())
	}
	return ours, theirs, nil
}

// sendSocket sends a copy of a connection, and the bytes that were read from it, in one packet.
func sendSocket(to *net.UnixConn, socket *net.TCPConn, read []byte) error {
	file, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var sendErr error
	err = file.Control(func(fd uintptr) { _, _, sendErr = to.WriteMsgUnix(read, syscall.UnixRights(int(fd)), nil) })
	return errors.Join(err, sendErr)
}

// receiveSocket returns the connection of the next packet, which first gives those bytes again.
func receiveSocket(from *net.UnixConn, buf []byte) (net.Conn, error) {
	control := make([]byte, syscall.CmsgSpace(4))
	n, controlBytes, _, _, err := from.ReadMsgUnix(buf, control)
	if err != nil {
		return nil, err
	}
	if n == 0 {
		return nil, io.EOF
	}
	messages, err := syscall.ParseSocketControlMessage(control[:controlBytes])
	if err != nil || len(messages) != 1 {
		return nil, errSocketLost
	}
	fds, err := syscall.ParseUnixRights(&messages[0])
	if err != nil || len(fds) != 1 {
		return nil, errSocketLost
	}
	file := os.NewFile(uintptr(fds[0]), "a watcher")
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, errSocketLost
	}
	socketOf(conn).SetKeepAlive(false) // FileConn turns it on
	return &rewound{conn, bytes.Clone(buf[:n])}, nil
}

// lastHeard returns how long ago a connection's latest bytes arrived, even if that was before it was accepted, or zero if that is unknown.
func lastHeard(socket *net.TCPConn) (ago time.Duration) {
	if file, err := socket.SyscallConn(); err == nil {
		file.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				ago = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return ago
}

// cpuTime returns what this process has used.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
