package frames

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// A connection that is in use is looked at this often. If the server has said nothing
	// since the last look it is pinged, and after maxSilence such looks it is given up.
	watchInterval = 5 * time.Second
	maxSilence    = 3
	// idleTimeout is well below a server's, so that no call meets the server's closing.
	idleTimeout = 5 * time.Minute
	// quietAfter is how long a server must have said nothing for a probe to ping it.
	quietAfter = 100 * time.Millisecond
	// recheckAfter is when a probe pings again, in case the server has died meanwhile.
	recheckAfter = 500 * time.Millisecond
)

var (
	errSilent   = errors.New("the server has stopped answering")
	errTooLarge = errors.New("the answer is too large")
)

// A Client is the calling end of one connection. It is safe for concurrent use.
type Client struct {
	conn     net.Conn
	hangUp   func()
	out      writer
	watchdog *time.Timer
	pulse    *Pulse // or nil

	mu      sync.Mutex
	calls   map[uint32]*call
	last    uint32 // the number of the latest call
	err     error  // that ended the connection
	watched bool   // the watchdog runs at the watchInterval, and not the idleTimeout
	heard   bool   // since the watchdog last looked
	silence int    // looks in a row that found nothing heard

	heardAt time.Time // when the last frame came, if there is a pulse
	ponged  func()    // tells the pulse; nil unless it is owed a sign of life
}

// A call's fields belong to the goroutine that reads, until that has set done.
type call struct {
	wake    context.CancelFunc
	arrived func()
	limit   int // on the answer, in bytes
	answer  []byte
	scratch *scratch // that answer began in, if it did
	large   *[]byte  // from largeAnswers, if answer outgrew a scratch
	err     error
	done    bool // under the client's lock
}

// largeAnswers has the buffers of answers that outgrew a scratch, of up to maxKeptAnswer bytes. A stream's are
// half a megabyte each, and growing a new buffer for each made a fifth of an office's garbage.
var largeAnswers = sync.Pool{New: func() any { return new([]byte) }}

const maxKeptAnswer = 4 << 20

// lengthen adds room for so many bytes to the answer.
func (c *call) lengthen(size int) {
	have := len(c.answer)
	if have+size > cap(c.answer) && c.large == nil {
		c.large = largeAnswers.Get().(*[]byte)
		c.answer = append((*c.large)[:0], c.answer...)
	}
	if have+size > cap(c.answer) {
		c.answer = slices.Grow(c.answer, max(size, min(have, c.limit-have))) // append would grow by a quarter, and copy five times as much
	}
	c.answer = c.answer[:have+size]
}

// recycle gives back the buffers of an answer that is complete, and has been decoded.
func (c *call) recycle() {
	if c.scratch != nil {
		scratches.Put(c.scratch)
	}
	if c.large != nil && cap(c.answer) <= maxKeptAnswer {
		*c.large = c.answer
		largeAnswers.Put(c.large)
	}
}

type progressKey struct{}

// WithProgress returns a context whose calls run arrived for each piece of their answers.
func WithProgress(ctx context.Context, arrived func()) context.Context {
	return context.WithValue(ctx, progressKey{}, arrived)
}

// Progress returns the function that WithProgress was given, or one that does nothing.
func Progress(ctx context.Context) func() {
	if arrived, ok := ctx.Value(progressKey{}).(func()); ok {
		return arrived
	}
	return func() {}
}

// NewClient makes calls on conn. It calls hangUp, which must close the connection, when
// that has failed or has long been idle.
func NewClient(conn net.Conn, hangUp func()) *Client {
	c := &Client{conn: conn, hangUp: hangUp, calls: make(map[uint32]*call)}
	c.out = newWriter(conn, c.end)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watchdog = time.AfterFunc(idleTimeout, c.watch)
	go func() { c.end(c.read()) }()
	return c
}

// Report has the client tell p what its probes find. Call it before the first call.
func (c *Client) Report(p *Pulse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pulse = p
}

// Close ends the connection, and any calls on it.
func (c *Client) Close() { c.end(net.ErrClosed) }

// Call returns the context's error, the server's refusal as a *code.Error, or what went wrong on the way.
// An answer of over maxAnswer bytes ends the connection.
func (c *Client) Call(ctx context.Context, procedure, token string, maxAnswer int, encode Encoder, decode Decoder) error {
	if len(procedure) > math.MaxUint8 || len(token) > math.MaxUint8 {
		return errors.New("the procedure's name or the token is too long")
	}
	waiting, wake := context.WithCancel(ctx)
	defer wake()
	mine := &call{wake: wake, arrived: Progress(ctx), limit: maxAnswer}
	id, err := c.begin(mine)
	if err != nil {
		return err
	}
	err = c.request(waiting, id, procedure, token, encode)
	sent := err == nil
	if sent {
		<-waiting.Done()
	}

	c.mu.Lock()
	delete(c.calls, id)
	done, broken := mine.done, c.err
	c.mu.Unlock()
	switch {
	case done && mine.err != nil:
		return mine.err
	case done:
		err = decode(mine.answer)
		mine.recycle()
		return err
	case broken != nil:
		return broken
	case sent:
		c.out.add(math.MaxInt, header{kind: kindCancel, call: id}, "", nil)
		return ctx.Err()
	}
	return err
}

func (c *Client) begin(mine *call) (id uint32, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return 0, c.err
	}
	if !c.watched {
		c.watched, c.heard = true, false
		c.watchdog.Reset(watchInterval)
	}
	c.last++
	c.calls[c.last] = mine
	return c.last, nil
}

func (c *Client) request(ctx context.Context, id uint32, procedure, token string, encode Encoder) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	buffer := scratches.Get().(*scratch)
	defer scratches.Put(buffer)
	body, err := encode(buffer[:0])
	if err != nil {
		return err
	}
	h := header{kind: kindRequest, procedure: uint8(len(procedure)), token: uint8(len(token)), call: id}
	return c.out.send(ctx, h, procedure+token, body)
}

// Probe goes ahead of a call. It pings a server that has not been heard lately, which answers at once however
// long the call must wait. It pings once more a little later, unless stop has been called because the call is over.
func (c *Client) Probe() (stop func()) {
	if !c.pingIfQuiet() {
		return func() {}
	}
	recheck := time.AfterFunc(recheckAfter, func() { c.pingIfQuiet() })
	return func() { recheck.Stop() }
}

// pingIfQuiet pings a server that has not been heard lately, unless it owes a pong already. It reports whether it did.
func (c *Client) pingIfQuiet() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pulse == nil || c.ponged != nil || time.Since(c.heardAt) < quietAfter {
		return false
	}
	c.ponged = c.pulse.Ask()
	c.out.add(math.MaxInt, header{kind: kindPing}, "", nil)
	return true
}

// noteHeard tells the pulse that a frame has come. The caller holds mu.
func (c *Client) noteHeard() {
	if c.pulse == nil {
		return
	}
	c.heardAt = time.Now()
	if c.ponged != nil {
		c.ponged()
		c.ponged = nil
	}
}

func (c *Client) read() error {
	var buffer [headerSize]byte
	for {
		if _, err := io.ReadFull(c.conn, buffer[:]); err != nil {
			return err
		}
		if err := c.take(parseHeader(&buffer)); err != nil {
			return err
		}
	}
}

// take reads the rest of one frame. An answer grows only as its bytes arrive.
func (c *Client) take(h header) error {
	if h.kind < kindPart || h.kind > kindPong || h.procedure != 0 || h.token != 0 || h.size > maxPart {
		return errProtocol
	}
	c.mu.Lock()
	c.heard = true
	c.noteHeard()
	to := c.calls[h.call]
	c.mu.Unlock()
	size := int(h.size)
	if to == nil || h.kind == kindPong {
		_, err := io.CopyN(io.Discard, c.conn, int64(size))
		return err
	}

	switch {
	case h.kind == kindRefusal:
		to.answer, to.arrived = nil, func() {}
	case len(to.answer)+size > to.limit:
		return errTooLarge
	case to.answer == nil && size <= len(scratch{}):
		to.scratch = scratches.Get().(*scratch)
		to.answer = to.scratch[:0]
	}
	have := len(to.answer)
	to.lengthen(size)
	if err := c.fill(to.answer[have:], to.arrived); err != nil || h.kind == kindPart {
		return err
	}
	if h.kind == kindRefusal {
		to.err = decodeRefusal(to.answer)
	}
	c.mu.Lock()
	delete(c.calls, h.call)
	to.done = true
	c.mu.Unlock()
	to.wake()
	return nil
}

// fill reads the body of a frame. A slow link can take longer over one than the watchdog waits, so each piece counts as heard.
func (c *Client) fill(body []byte, arrived func()) error {
	for len(body) > 0 {
		n, err := io.ReadAtLeast(c.conn, body, 1)
		if err != nil {
			return err
		}
		body = body[n:]
		arrived()
		c.mu.Lock()
		c.heard = true
		c.mu.Unlock()
	}
	return nil
}

// watch finds a connection that has died without a word, or has been idle for long.
func (c *Client) watch() {
	if err := c.look(); err != nil {
		c.end(err)
	}
}

func (c *Client) look() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.watched || c.err != nil {
		return net.ErrClosed
	}
	c.silence++
	if c.heard {
		c.heard, c.silence = false, 0
	}
	switch {
	case c.silence == maxSilence:
		return errSilent
	case c.silence == 1:
		c.out.add(math.MaxInt, header{kind: kindPing}, "", nil)
	case c.silence == 0 && len(c.calls) == 0:
		c.watched = false
		c.watchdog.Reset(idleTimeout)
		return nil
	}
	c.watchdog.Reset(watchInterval)
	return nil
}

func (c *Client) end(err error) {
	c.mu.Lock()
	first := c.err == nil
	if first {
		c.err = err
		c.watchdog.Stop()
		for _, waiting := range c.calls {
			waiting.wake()
		}
	}
	c.mu.Unlock()
	if first {
		c.hangUp()
	}
}
