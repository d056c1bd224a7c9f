//go:build !linux

package watchers

import (
	"errors"
	"net"
	"os"
	"time"
)

const thisProgram = ""

var errOneProcess = errors.New("only on Linux does an office serve watchers from several processes")

func socketPair(bool) (*net.UnixConn, *os.File, error)      { return nil, nil, errOneProcess }
func sendSocket(*net.UnixConn, *net.TCPConn, []byte) error  { return errOneProcess }
func receiveSocket(*net.UnixConn, []byte) (net.Conn, error) { return nil, errOneProcess }

func lastHeard(*net.TCPConn) time.Duration { return 0 }

func cpuTime() time.Duration { return 0 }
