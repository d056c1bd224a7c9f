package peer

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
)

const (
	recordSize = 16 << 10  // the most that one TLS record holds
	burstSize  = 256 << 10 // the most that one system call moves

	// maxUndelivered is what TLS may read without giving out a byte: a record and its overhead. TLS
	// takes handshake messages of up to 256 KiB at any time, and would keep them until they are whole.
	maxUndelivered = recordSize + 2<<10
)

var errUndelivered = errors.New("it sends TLS records that carry no frame")

// Buffers are borrowed for one burst, so an idle link holds none.
var (
	records = sync.Pool{New: func() any { return new([recordSize]byte) }}
	bursts  = sync.Pool{New: func() any { return new([burstSize]byte) }}
)

// A socket lies beneath TLS, which by itself makes a system call for each record.
type socket struct {
	net.Conn
	heard    atomic.Bool  // bytes have arrived since this was last cleared
	expected atomic.Int64 // bytes known to be on their way, and still wanted

	// Only the link's reader touches these.
	in          *[burstSize]byte
	unread      []byte
	undelivered int // bytes given to TLS since it last gave any out

	mu     sync.Mutex // TLS may write from the reader too
	out    *[burstSize]byte
	corked int // bytes in out
}

func (s *socket) Read(p []byte) (int, error) {
	if s.undelivered > maxUndelivered {
		return 0, errUndelivered
	}
	n, err := s.readBuffered(p)
	s.undelivered += n
	return n, err
}

func (s *socket) readBuffered(p []byte) (n int, err error) {
	if s.in == nil && s.expected.Load() > 2*recordSize {
		in := bursts.Get().(*[burstSize]byte)
		if n, err = s.read(in[:]); n == 0 {
			bursts.Put(in)
			return 0, err
		}
		s.in, s.unread = in, in[:n]
	}
	if s.in == nil {
		return s.read(p)
	}
	n = copy(p, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 {
		bursts.Put(s.in)
		s.in, s.unread = nil, nil
	}
	return n, nil
}

func (s *socket) read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if n > 0 {
		s.heard.Store(true)
		s.expected.Add(-int64(n))
	}
	return n, err
}

// cork holds back writes until uncork, or until a burst is full.
func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		s.out = bursts.Get().(*[burstSize]byte)
	}
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		return nil
	}
	err := s.flush()
	bursts.Put(s.out)
	s.out = nil
	return err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.corked+len(p) > burstSize {
		if err := s.flush(); err != nil {
			return 0, err
		}
	}
	if s.out == nil || len(p) > burstSize {
		return s.Conn.Write(p)
	}
	s.corked += copy(s.out[s.corked:], p)
	return len(p), nil
}

func (s *socket) flush() (err error) {
	if s.corked > 0 {
		_, err = s.Conn.Write(s.out[:s.corked])
		s.corked = 0
	}
	return err
}
