// Package agent offers one member's saving, reading, deals, proofs and inbox as HTTP and JSON, to
// programs on the same machine. It verifies everything by the SDK, so its callers need no cryptography.
//
// A request to save goes into the profile's outbox first, and the agent sends it from there until it is saved or
// refused. The ledger saves one trade for each key, so no number of attempts makes a second.
package agent

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/storage/plain"
	"tidewater.example/sealed/internal/storage/profiles"
	"tidewater.example/sealed/office"
)

// stateFolder is the agent's own folder in a profile.
const stateFolder = "agent"

// fleetDrainRate is how many queued trades all agents together send in a second. It is half of the
// grid's peak, so that a ledger which has just come back keeps room for new trades.
const fleetDrainRate = 10_000

// Options say whom an Agent acts for.
type Options struct {
	Profile string
	Log     *slog.Logger

	// DrainRate is how many queued trades leave in a second, in place of one member's share of fleetDrainRate. That empties
	// a long queue sooner: among 40,000 members, 1,000 trades otherwise take 67 minutes. It is off because a fleet that all set
	// it would flood a ledger that has just come back. Set it for the few members that trade far more than the rest. See journal/agent.md.
	DrainRate float64
}

// An Agent serves one profile.
type Agent struct {
	options  Options
	member   *client.Member
	outbox   *client.Outbox
	token    string
	queue    *queue
	answers  answers
	upgrader upgrader
	watches  watches
	unlock   func()

	opened     credentials
	profileDue chan struct{} // see hurryNewProfile

	commitments  commitments
	census       census
	pledges      pledgeHealth
	tally        tally
	officeCalls  *semaphore.Weighted           // see withOffice
	firstOffices atomic.Pointer[office.Client] // see openOffices

	accepting sync.Map // the key of each request that is accepting an offer now, by the offer's reference
}

// Open loads a profile, and makes its token if there is none. It needs no network.
func Open(o Options) (*Agent, error) {
	p, err := profiles.Load(o.Profile) // first, so that a change in between is taken for a later one
	if err != nil {
		return nil, err
	}
	m, err := client.Open(o.Profile)
	if err != nil {
		return nil, err
	}
	a := &Agent{options: o, member: m, unlock: func() {}, officeCalls: semaphore.NewWeighted(maxOfficeCalls)}
	a.opened, a.profileDue = credentialsOf(p), make(chan struct{}, 1)
	a.pledges.doubted = make(chan struct{}, 1)
	a.queue = newQueue(a, o.Log)
	a.upgrader.log, a.upgrader.step = o.Log, a.upgrade
	if err := a.openFiles(filepath.Join(o.Profile, stateFolder)); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

func (a *Agent) openFiles(dir string) error {
	unlock, err := lockFolder(dir)
	if err != nil {
		return err
	}
	a.unlock = unlock
	a.token, err = loadToken(filepath.Join(a.options.Profile, TokenFile))
	if err != nil {
		return err
	}
	a.outbox, err = a.member.Outbox(filepath.Join(a.options.Profile, "outbox"))
	if err != nil {
		return err
	}
	a.answers.records, err = openRecords(filepath.Join(dir, "keys"))
	if err != nil {
		return err
	}
	if _, err := loadLimits(a.options.Profile); err != nil {
		return err
	}
	if err := a.commitments.open(filepath.Join(dir, "commitments"), a.options.Log); err != nil {
		return err
	}
	a.census.open()
	return migrateQueue(context.Background(), dir, a.outbox)
}

// lockFolder keeps a second agent out, which would sign a second offer under one key, and double the rate of the backlog.
func lockFolder(dir string) (unlock func(), _ error) {
	path := filepath.Join(dir, "lock")
	if err := errors.Join(plain.MakeDir(dir), os.WriteFile(path, nil, 0o600)); err != nil {
		return nil, client.ErrBadConfig.Errorf("%v; the agent must be able to write to its profile", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second) // for an agent that is ending
	defer cancel()
	unlock, err := plain.Lock(ctx, path)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, client.ErrBadConfig.Errorf("another agent is serving %s; use that one, or stop it", filepath.Dir(dir))
	}
	return unlock, err
}

// Close releases the profile. Serve must have returned.
func (a *Agent) Close() {
	a.member.Close()
	a.unlock()
}

// Serve answers callers and drains the queue until the context ends, or with ErrProfileChanged.
// Callers that are waiting for a receipt are then told that their trades are queued.
func (a *Agent) Serve(ctx context.Context, listener net.Listener) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { a.answers.keepErasing(ctx) })
	background.Go(func() { a.keepReleasing(ctx) })
	background.Go(func() { a.keepTakingNotes(ctx) })
	background.Go(func() { a.keepCounting(ctx) })
	a.watches.ctx = ctx
	defer a.watches.close()
	a.upgrader.ctx = ctx
	defer a.upgrader.running.Wait()
	defer cancel()
	stop := a.queue.start()
	defer stop()
	a.resume(ctx, 0)
	background.Go(func() { a.keepResuming(ctx) })
	background.Go(func() { a.pledges.keepChecking(ctx, a.drainGap, a.member.NewKey, a.pledgeNothing) })
	server := newServer(ctx, a.handler(), maxStrangers(), a.options.Log)
	defer server.Close()
	failed, ended := make(chan error, 1), make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	background.Go(func() { ended <- a.awaitNewProfile(ctx) })
	var why error
	select {
	case err := <-failed:
		return err
	case why = <-ended:
		cancel()
	}
	grace, endGrace := context.WithTimeout(context.Background(), time.Second)
	defer endGrace()
	_ = server.Shutdown(grace) // a caller that is cut off can repeat its request
	return why
}

// resumeEvery is how often the agent looks for orders that other programs have left in the outbox.
const resumeEvery = 5 * time.Second

// resume takes up the entries that have waited in the outbox for some time. A younger one's own program is likely to be sending it.
// If the outbox is locked or unreadable, the agent still serves reads and repeats, and each new order reports the cause.
func (a *Agent) resume(ctx context.Context, age time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, leastLookup)
	defer cancel()
	entries, _ := a.outbox.List(ctx) // it is tried again
	a.queue.adopt(slices.DeleteFunc(entries, func(q client.Queued) bool { return time.Since(q.QueuedAt).Abs() < age }))
}

func (a *Agent) keepResuming(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(resumeEvery):
			a.resume(ctx, resumeEvery)
		}
	}
}

// upgrade takes the member's step with no option, each of which would be the owner's word for something.
func (a *Agent) upgrade(ctx context.Context) error {
	report, err := a.member.Upgrade(ctx, client.UpgradeOptions{})
	if err != nil {
		return err
	}
	a.options.Log.Info("the member is upgraded; back up its profile", "old_references", report.References)
	if len(report.Unsent) > 0 {
		a.options.Log.Warn("an earlier build left orders unsaved; the agent sends those of its own queue, and `sealed member upgrade` lists all", "orders", len(report.Unsent))
	}
	return nil
}

// Roster returns the newest roster that the agent has.
func (a *Agent) Roster() *client.Roster { return a.member.Ledger().Roster() }

// drainGap returns the mean time between two trades that leave the backlog.
func (a *Agent) drainGap() time.Duration {
	if a.options.DrainRate > 0 {
		return time.Duration(float64(time.Second) / a.options.DrainRate)
	}
	return time.Duration(a.Roster().Members()) * time.Second / fleetDrainRate
}
