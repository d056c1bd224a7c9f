// Package custody is the one owner of a node's secrets: its node keys, its founding key,
// and its keys and shares for each epoch.
//
// A [handover.Participant] decides when each of them is made, used and erased. A [Keeper]
// connects that state machine to the disk, the network and the clock. Nothing else writes
// or erases a secret on the disk. The node gets a copy of the sitting epoch's keys, which it
// keeps in memory alone.
package custody

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wipe"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

const (
	stepEvery = 250 * time.Millisecond
	// mendEvery is how long damage to a secret's file can go unnoticed by a running
	// node, which can mend it from memory.
	mendEvery = 5 * time.Second
)

// Files says where a node's secrets lie.
type Files struct {
	FS  disk.FS // of Dir
	Dir string  // the node's data folder, which holds each epoch's secrets

	// These lie outside Dir, with a twin of each epoch's secrets, so that a node whose data is lost can return by itself.
	KeyFS       disk.FS
	Key         string
	FoundingKey string // empty for a node that is not in genesis
}

func (f Files) place() keyring.Place {
	return keyring.Place{FS: f.FS, Dir: f.Dir, KeyFS: f.KeyFS, KeyFile: f.Key}
}

func (f Files) real() bool { return f.FS == disk.OS && f.KeyFS == disk.OS }

// Config is what a Keeper needs.
type Config struct {
	Genesis *genesis.Genesis
	ID      sign.PublicKey
	Files
	Network peer.Network
	Log     *slog.Logger
	// ResetCommand is what the alarm tells the operator to run.
	ResetCommand string
	// Dial connects to a gateway, to post a reset. Nil means TCP.
	Dial pin.Dialer
	// Volatile says that what is written to Files will not outlast the Keeper, as on an overlay.
	// The Keeper then makes no key and sends nothing, since the node could not stand by either.
	Volatile bool
	// Sentry erases from the real disks what the Keeper cannot. If it is nil, the Keeper gets one that never runs.
	Sentry *Sentry
	// Eraser returns a command that runs [ServeErasure]. If it is nil, the Keeper itself erases where the node's files lay before.
	Eraser func() *exec.Cmd
}

// A Host is the node, as its Keeper sees it. State, Sitting and Changed must not wait for a disk.
// The rest are called by one goroutine, and an error from any of them stops the Keeper.
type Host interface {
	// State returns the ledger as of the last block that is durable on the node's disk.
	State() *ledger.State
	// Sitting returns the first epoch whose secrets may still be needed. That is State's, or
	// the next if its committee is proven to have sealed a block, and so to hold the closing one.
	Sitting() uint64
	// Changed returns a channel that is closed when State, Sitting or the node's readiness next changes.
	Changed() <-chan struct{}
	// Readiness reports whether the node has caught up, and whether it holds its columns too.
	Readiness() (caughtUp, ready bool)
	// Crammed reports whether the dealer has refused a batch of an epoch because its gateway has too many that are not ordered.
	Crammed(epoch uint64) bool
	// WaitingRekeys returns, by seat, the hashes of the rekeys on the node's agenda from winners that have yet to offer.
	WaitingRekeys(*ledger.State) map[int]digest.Hash

	// BeginRecord durably begins the record of what the dealer signs in the sitting epoch.
	BeginRecord(*ledger.State) error
	// Seat gives the host its keys for the sitting epoch, or nil if it has none. It is called
	// for each epoch, and again when the keys change. The host erases its copy, and must not vote before Stepped.
	Seat(*ledger.State, *handover.Keys) error
	// Stepped follows every step, and comes before its notes are sent.
	Stepped() error
	// Post offers a note to the node's own agenda.
	Post(*ledger.Note)
	// Blame reports a dealer's false late opening.
	Blame(id sign.PublicKey, err error)
}

// A Keeper keeps the secrets of one node.
type Keeper struct {
	Config
	ring        *keyring.Ring
	memory      sync.Mutex // see inMemory
	participant *handover.Participant

	// Only drive touches these.
	keyFile      []byte                   // what the key file should contain; nil if it is lost
	spare        []byte                   // what the spare should contain; nil if there is none yet
	seated       uint64                   // one more than the epoch that the host was last told of
	beneath      map[uint64]*offerBeneath // by epoch; empty unless the Keeper is volatile
	rekeyBeneath *rekeyBeneath            // nil unless it is volatile
	unsaved      bool                     // keyFile waits for its volume, and so does any rekey in it
	volumes      *volumes                 // nil unless the files are real
	alarm        alarm
	stagger      stagger
	fanOut       fanOut

	lockedOut  atomic.Bool
	keyless    atomic.Bool // see Keyless
	volumeAway atomic.Bool
	keyRoom    atomic.Uint64
	whispers   chan whisper                  // has room for every seat's
	whispering [quorum.MaxSeats]atomic.Int32 // how many of them are each seat's
	resets     chan reset
}

// Open loads a node's secrets, and shows its keys on the network. s is the ledger as the
// node's own disk has it. A node whose key file is lost opens all the same, locked out. One
// whose secrets of an epoch are lost gets new ones at the next handover.
func Open(c Config, s *ledger.State) (k *Keeper, err error) {
	if c.Sentry == nil {
		c.Sentry = NewSentry(c, nil)
	}
	defer c.Sentry.lock()()
	err = wiping(func() error {
		k, err = open(c, s)
		return err
	})
	c.Sentry.keeper, c.Sentry.runs = k, false
	return k, err
}

// wiping is how any goroutine of this package touches a secret.
func wiping(work func() error) (err error) {
	wipe.Stack[wipe.Deep](func() { err = work() })
	return err
}

func open(c Config, s *ledger.State) (*Keeper, error) {
	k := newKeeper(c)
	key, err := k.loadKeyFile()
	if err != nil {
		return nil, err
	}
	k.keyless.Store(key.Key == nil && key.Pending == nil)
	if err := k.eraseSpentReset(key); err != nil {
		return nil, err
	}
	saved, lost, err := k.ring.Load(s.Committee.Epoch)
	defer clear(saved)
	if err != nil {
		return nil, err
	}
	if len(lost) > 0 {
		k.Log.Error("both copies of a secrets file are damaged, so this node may have no keys until the next handover; "+
			"leave the files where they are", "files", lost)
	}
	k.participant, err = handover.NewParticipant(ledger.Rules(c.Genesis), key, saved, rand.Reader)
	if errors.Is(err, code.BadConfig) {
		return nil, code.BadConfig.Errorf("key: %s.%s-*, or such a file in %s: it belongs to another node or ledger; check key, id and genesis in the config",
			c.Key, keyring.Prefix, c.Dir)
	}
	if err != nil {
		return nil, err
	}
	k.spare, _ = disk.Read(c.FS, k.sparePath()) // a bad one is made again; Load has synced the folder
	k.participant.LoadSpare(k.spare)
	k.participant.Found(k.loadFoundingKey(s.Committee))
	if c.real() {
		k.watchMounts()
		if err := k.noteDataFolder(); err != nil {
			return nil, err
		}
	}
	if c.Volatile {
		k.rekeyBeneath = pendingIn(key)
		k.beneath = make(map[uint64]*offerBeneath)
		for epoch, attempt := range k.participant.Offers() {
			k.beneath[epoch] = &offerBeneath{attempt: attempt}
		}
	}
	k.lockedOut.Store(k.participant.LockedOut())
	k.show()
	return k, nil
}

func newKeeper(c Config) *Keeper {
	k := &Keeper{
		Config: c, ring: keyring.New(c.place()),
		whispers: make(chan whisper, whispersPerSeat*quorum.MaxSeats), resets: make(chan reset, 1),
	}
	k.ring.Unerased = func(path string, err error) {
		k.Log.Error("could not erase a file of old secrets, so it is only removed; change this disk, and destroy it", "file", path, "error", err)
	}
	return k
}

// Close erases the secrets from memory, since the process may go on. Run must have returned.
func (k *Keeper) Close() {
	k.Sentry.watch(nil, false)
	k.participant.Erase()
	k.ring.Close()
	clear(k.keyFile)
	wipe.HeapSoon()
}

// LockedOut reports whether the node's key is not the one that the ledger lists.
func (k *Keeper) LockedOut() bool { return k.lockedOut.Load() }

// LastSeated returns the last epoch in which the node is known to have sat, or 0. Call it before Run.
func (k *Keeper) LastSeated() (epoch uint64) {
	k.inMemory(func() { epoch = k.participant.LastSeated() })
	return epoch
}

// Run works until ctx ends, which is no error, or until the disk is in doubt.
func (k *Keeper) Run(ctx context.Context, host Host) error {
	k.Sentry.watch(k, true)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return k.drive(ctx, host) })
	tasks.Go(func() error { return k.retire(ctx, host) })
	tasks.Go(func() error {
		k.forgetInTime(ctx, host)
		return nil
	})
	tasks.Go(func() error { return k.sendResets(ctx) })
	if k.real() {
		tasks.Go(func() error {
			k.tendFolders(ctx, host)
			return nil
		})
	}
	return tasks.Wait()
}

// retire erases each epoch's secrets from the disk once its closing block is durable. It
// runs beside drive, because on a slow disk that may be waiting for a sync. So may the last
// erasure, which the next therefore does not wait for.
func (k *Keeper) retire(ctx context.Context, host Host) error {
	erasures, ctx := errgroup.WithContext(ctx)
	turn := make(chan struct{}, 1) // of two shreddings of one file at once, one would fail
	destroyFoundingKey := func() error {
		turn <- struct{}{}
		defer func() { <-turn }()
		return wiping(k.destroyFoundingKey)
	}
	erase := func(first uint64) error {
		defer wipe.HeapSoon()
		if err := errors.Join(k.ring.Retire(first), destroyFoundingKey()); err != nil {
			return fmt.Errorf("erasing old secrets: %w", err)
		}
		return nil
	}
	for first := uint64(0); ; {
		changed := host.Changed()
		if sitting := host.Sitting(); sitting > first {
			first = sitting
			erasures.Go(func() error { return erase(sitting) })
		}
		select {
		case <-ctx.Done():
			return erasures.Wait()
		case <-changed:
		}
	}
}

// drive steps the participant after every block and a few times a second. For a standby between
// handovers it is once a second, since waking up is a large part of what a standby costs.
func (k *Keeper) drive(ctx context.Context, host Host) error {
	seconds := time.NewTicker(time.Second)
	defer seconds.Stop()
	ctx, cancel := context.WithCancel(ctx)
	dialler := &dialler{network: k.Network, self: k.ID}
	defer dialler.dials.Wait()
	defer cancel()
	var mended time.Time
	for {
		changed := host.Changed()
		in := handover.Input{NowMs: uint64(time.Now().UnixMilli())}
		in.CaughtUp, _ = host.Readiness() // before the state, which is then one that has caught up
		s := host.State()
		_, ready := host.Readiness() // after the state, so that an offer vouches for all its earlier epochs
		in.Ready = in.CaughtUp && ready
		in.Crammed = host.Crammed(s.Committee.Epoch)
		in.Busy = k.stagger.waits(s, time.Now())
		in.Rekeys = host.WaitingRekeys(s)
		err := wiping(func() error { return k.step(host, s, in) })
		if err == nil && time.Since(mended) >= mendEvery {
			mended, err = time.Now(), wiping(k.mend)
		}
		if err != nil {
			return err
		}
		if !k.Volatile {
			dialler.step(ctx, s)
		}
		tick := seconds.C
		if _, seated := s.Committee.SeatOf(k.ID); seated || s.Handover.Status().Phase != handover.Idle {
			tick = time.After(stepEvery)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-tick:
		case w := <-k.whispers:
			if err := wiping(func() error { return k.receive(host, s, w) }); err != nil {
				return err
			}
		}
	}
}

func (k *Keeper) step(host Host, s *ledger.State, in handover.Input) error {
	in.TipMs = s.Tip.TimeMs
	k.forget(host)
	tookReset := false
	if k.Volatile {
		in.CaughtUp, in.Ready = false, false
	} else {
		tookReset = k.takeReset(s)
	}
	if tookReset {
		k.adoptKeyFolder()
		k.keyless.Store(false)
	}
	var out handover.Output
	k.inMemory(func() { out = k.participant.Step(s.Handover, in) })
	if err := k.act(host, s, out); err != nil {
		return err
	}
	k.raiseAlarm(s)
	if tookReset {
		return disk.Shred(k.KeyFS, k.Key+keyring.ResetSuffix)
	}
	return errors.Join(k.dropBeneath(s, host.Sitting()), k.rekeyTheRealFile(s))
}

func (k *Keeper) receive(host Host, s *ledger.State, w whisper) error {
	k.whispering[w.seat].Add(-1)
	var out handover.Output
	var err error
	k.inMemory(func() { out, err = k.participant.Receive(s.Handover, w.from, w.message) })
	if err != nil && !errors.Is(err, code.Replayed) && !errors.Is(err, code.Unavailable) {
		host.Blame(w.from, err)
	}
	return k.act(host, s, out)
}

// act carries out the participant's output. Secrets reach the disk before anything that
// depends on them leaves.
func (k *Keeper) act(host Host, s *ledger.State, out handover.Output) error {
	save := func() error { return nil }
	if out.Save != nil {
		wipe.Stack[wipe.Medium](func() { save = k.ring.Take(out.Save) })
		clear(out.Save)
	}
	// Only votes need the record and the save, which take seven syncs in a row, or up to twenty if the node sat before.
	// A winner takes batches meanwhile. See journal/the-seconds-of-a-handover.md.
	if out.KeysWereSaved {
		if err := k.seat(host, s, out); err != nil {
			return err
		}
	}
	if out.NewlySeated {
		if err := host.BeginRecord(s); err != nil {
			return err
		}
	}
	if err := save(); err != nil {
		return err
	}
	// The spare and the key file are written at once, so that an offer waits no longer on a slow disk.
	var spare errgroup.Group
	defer spare.Wait()
	if out.Spare != nil && !bytes.Equal(out.Spare, k.spare) {
		k.spare = out.Spare
		spare.Go(k.saveSpare)
	}
	// Only a newly seated node's first vote can depend on the key file. Other votes do not wait for it.
	if out.NewlySeated {
		if err := k.saveKeyFile(out.KeyFile); err != nil {
			return err
		}
		if out.KeyFile != nil && k.unsaved {
			return code.BadConfig.Errorf("key: the volume of %s is not mounted; mount it, and start again", k.Key)
		}
	}
	if !out.KeysWereSaved {
		if err := k.seat(host, s, out); err != nil {
			return err
		}
	}
	if err := host.Stepped(); err != nil {
		return err
	}
	if !out.NewlySeated {
		if err := k.saveKeyFile(out.KeyFile); err != nil {
			return err
		}
	}
	if err := spare.Wait(); err != nil {
		return err
	}
	if out.KeysChanged || out.Save != nil || out.KeyFile != nil {
		k.show()
		wipe.HeapSoon()
	}
	if !k.Volatile {
		k.send(host, s, out)
	}
	return nil
}

// seat gives the host its keys for the sitting epoch, unless it has them.
func (k *Keeper) seat(host Host, s *ledger.State, out handover.Output) error {
	epoch := s.Committee.Epoch
	if !out.KeysChanged && k.seated == epoch+1 {
		return nil
	}
	k.seated = epoch + 1
	var keys *handover.Keys
	k.inMemory(func() { keys = k.participant.Keys(epoch) })
	return host.Seat(s, keys)
}

// saveKeyFile takes over content, and does nothing if that is nil.
func (k *Keeper) saveKeyFile(content []byte) error {
	if content == nil {
		return nil
	}
	clear(k.keyFile)
	k.keyFile = content
	if k.unsaved = k.KeysAreAway(); k.unsaved {
		return nil // mend writes it once the volume is back
	}
	return keyring.SaveKeyFile(k.KeyFS, k.Key, content)
}

func (k *Keeper) sparePath() string { return k.FS.PathJoin(k.Dir, keyring.SpareName) }

func (k *Keeper) saveSpare() error { return disk.Replace(k.FS, k.sparePath(), k.spare) }

// mend writes again from memory any file that is damaged or missing.
func (k *Keeper) mend() error {
	k.inspectVolumes()
	mended, err := k.ring.Mend()
	if err == nil && !k.keyFileIsWhole() && !k.KeysAreAway() { // in this order, or a volume that left between the two would get a key beneath it
		k.unsaved = false
		mended, err = append(mended, k.Key), keyring.SaveKeyFile(k.KeyFS, k.Key, k.keyFile)
	}
	if err == nil && k.spare != nil && disk.Verify(k.FS, k.sparePath()) != nil {
		mended, err = append(mended, keyring.SpareName), k.saveSpare()
	}
	if err != nil {
		return fmt.Errorf("mending the files of secrets: %w", err)
	}
	if len(mended) > 0 {
		k.Log.Warn("wrote secrets files again from a good copy", "files", mended)
	}
	return nil
}
