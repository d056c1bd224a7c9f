package agent

import (
	"context"
	"sync"

	"tidewater.example/sealed/client"
)

// namedLocks gives each name a lock of its own, since a holder may be waiting for the ledger.
type namedLocks struct {
	mu    sync.Mutex
	inUse map[string]*namedLock
}

type namedLock struct {
	held  chan struct{} // full while it is held
	users int           // that hold it or wait for it
}

func (l *namedLocks) lock(name string) (unlock func()) {
	unlock, _ = l.lockWithin(context.Background(), name) // which only the context can fail
	return unlock
}

// waitAside returns the context in which a request that is not on disk may wait for the ledger. It moves the request among those
// that wait, so that an outage keeps no trade out of the outbox. If there is no room there, the request waits only briefly.
func waitAside(ctx context.Context) (context.Context, context.CancelFunc) {
	if leavePlaces(ctx) {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, asideAfter)
}

// lockWithin is lock for a request, which keeps no other request out while it waits.
func (l *namedLocks) lockWithin(ctx context.Context, name string) (unlock func(), _ error) {
	held := l.use(name, 1)
	unlock = func() {
		<-held
		l.use(name, -1)
	}
	select {
	case held <- struct{}{}:
		return unlock, nil
	default:
	}
	ctx, cancel := waitAside(ctx)
	defer cancel()
	select {
	case held <- struct{}{}:
		return unlock, nil
	case <-ctx.Done():
		l.use(name, -1)
		return nil, client.ErrUnavailable.Errorf("an earlier request under this key has no answer yet; repeat this one")
	}
}

// use changes the number of a lock's users, and forgets a lock that has none.
func (l *namedLocks) use(name string, change int) (held chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.inUse == nil {
		l.inUse = make(map[string]*namedLock)
	}
	lock := l.inUse[name]
	if lock == nil {
		lock = &namedLock{held: make(chan struct{}, 1)}
		l.inUse[name] = lock
	}
	lock.users += change
	if lock.users == 0 {
		delete(l.inUse, name)
	}
	return lock.held
}
