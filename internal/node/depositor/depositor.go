// Package depositor makes a node's dealing for the deposit of the vault key, gathers the others', and keeps
// and serves the result. Every node so has a copy, and a ledger has a deposit without anybody's doing.
//
// All that it keeps is public and proves itself. A file that is lost or damaged is gathered again.
package depositor

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/deposit"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
)

// FilePrefix and an epoch name a deposit's file in a data folder.
const FilePrefix = "deposit-"

const (
	// The pause before each attempt to gather is twice the last, within these bounds, and up to twice that at random.
	firstPause, longestPause = time.Second, 10 * time.Minute
	attemptTimeout           = 30 * time.Second
	// hurriedPause is the least time between two attempts that [Depositor.Hurry] has asked for.
	hurriedPause = 2 * time.Second
	// sample is how many nodes are asked for a whole deposit in one attempt.
	sample = 4
)

// Config is what a Depositor needs.
type Config struct {
	Genesis *genesis.Genesis
	ID      sign.PublicKey
	FS      disk.FS
	Dir     string
	Network peer.Network
	Log     *slog.Logger

	State     func() *ledger.State
	Committee func(epoch uint64) (*ledger.ProvenCommittee, error) // from the node's own history
	Changed   func()                                              // is called when [Depositor.Standing] may have another answer
}

// A Depositor keeps one node's copy of the deposits.
type Depositor struct {
	Config
	wake, hurry chan struct{}
	own         sync.Map // by epoch, the node's encoded dealing
	held        sync.Map // by epoch, a *deposit.Deposit that nothing changes any more

	newest   atomic.Pointer[deposit.Deposit] // that is whole
	standing sync.Map                        // by epoch, a Standing

	// These are only for Run.
	answered map[uint64]map[sign.PublicKey]bool // by epoch, the nodes that have given all that they had; an attempt makes the entry
	unsaved  bool                               // the last write found no room
}

// A Standing is how far a node has come in getting a deposit.
type Standing int

// The standings.
const (
	// Unsought is a deposit that the node lacks, and has yet to ask for in this run.
	Unsought Standing = iota
	// Owed is one that it has asked for, and that other nodes may have more of than its disk has.
	Owed
	// Settled is one that is whole on its disk. So is one of which it has stored all that more nodes have than can be faulty,
	// since a deposit whose dealers died too soon must not keep every node from being stocked.
	Settled
)

// Standing returns how far the node is with an epoch's deposit and, unless that is whole, with the earlier ones. It waits for nothing.
func (p *Depositor) Standing(epoch uint64) Standing {
	stored, _ := p.standing.Load(epoch)
	s, _ := stored.(Standing)
	return s
}

// Hurry has the next attempt to gather made now, unless it has lately done so.
func (p *Depositor) Hurry() {
	select {
	case p.hurry <- struct{}{}:
	default:
	}
}

// New returns a Depositor that has nothing until it runs.
func New(c Config) *Depositor {
	return &Depositor{Config: c, wake: make(chan struct{}, 1), hurry: make(chan struct{}, 1), answered: make(map[uint64]map[sign.PublicKey]bool)}
}

// Seated tells p of a new epoch, and of the node's keys for it, or nil. The caller wipes its stack.
func (p *Depositor) Seated(s *ledger.State, keys *handover.Keys) {
	c := s.Committee
	if keys != nil && keys.Vault != nil && deposit.MadeBy(c) {
		p.own.Store(c.Epoch, wire.Marshal(deposit.Deal(s.Ledger, c, keys.Vault)))
	}
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// Dealings answers a request, with none if the node has none.
func (p *Depositor) Dealings(r *remote.DepositRequest) deposit.Dealings {
	if d := p.holding(r.Epoch); d != nil {
		return d.Except(r.Held)
	}
	return nil
}

// Usable reports whether the node has a whole deposit, of which the ledger's present operators hold a quorum of seats.
func (p *Depositor) Usable() bool {
	d := p.newest.Load()
	return d != nil && d.Covered(p.State().Registry.Pools).Len() >= d.Committee.Size().Quorum()
}

func (p *Depositor) holding(epoch uint64) *deposit.Deposit {
	held, _ := p.held.Load(epoch)
	d, _ := held.(*deposit.Deposit)
	return d
}

// Run works until ctx ends, which is no error, or until the disk is in doubt. Once the newest
// deposit is whole it only looks at its file, at each handover.
func (p *Depositor) Run(ctx context.Context) error {
	var due <-chan time.Time    // the next attempt
	var rested <-chan time.Time // the end of the pause after a hurried one
	tries, hurry := 0, p.hurry
	for {
		lacking, err := p.tend()
		if err != nil {
			return err
		}
		if len(lacking) == 0 {
			due, tries = nil, 0
		} else if due == nil {
			pause := retry.Pause(firstPause, longestPause, tries)
			due = time.After(pause + random.Duration(pause))
		}
		select {
		case <-ctx.Done():
			return nil
		case <-p.wake:
			if deposit.MadeBy(p.State().Committee) {
				due, tries = nil, 0
			}
		case <-due:
			due, tries = nil, tries+1
			p.gather(ctx)
		case <-hurry:
			p.gather(ctx)
			hurry, rested = nil, time.After(hurriedPause)
		case <-rested:
			hurry = p.hurry
		}
	}
}

// judge sets the standing of the newest deposit, once the files have been tended.
func (p *Depositor) judge(c *committee.Committee, lacking []uint64) {
	epochs := deposit.Epochs(c)
	if len(epochs) == 0 {
		return
	}
	mayBeMore := func(epoch uint64) bool { return len(p.answered[epoch]) < c.Size().Threshold() }
	standing := Settled
	switch {
	case len(lacking) > 0 && p.answered[epochs[0]] == nil:
		standing = Unsought
	case p.unsaved || slices.ContainsFunc(lacking, mayBeMore):
		standing = Owed
	}
	if standing != p.Standing(epochs[0]) {
		p.standing.Store(epochs[0], standing)
		p.Changed()
	}
}

// tend adds the node's own dealings, and has each file hold what memory does. It returns the epochs
// that are later than the newest whole deposit, newest first.
func (p *Depositor) tend() (lacking []uint64, _ error) {
	c := p.State().Committee
	var full error
	for _, epoch := range deposit.Epochs(c) {
		d := p.open(epoch)
		if d != nil {
			err := p.keep(d)
			if disk.NoRoom(err) {
				full = err
			} else if err != nil {
				return nil, err
			}
		}
		if d != nil && d.Whole() {
			if before := p.newest.Swap(d); before == nil || before.Committee.Epoch != epoch {
				p.Log.Info("has a whole deposit of the vault key", "file", p.path(epoch))
			}
			break
		}
		lacking = append(lacking, epoch)
	}
	if full != nil && !p.unsaved {
		p.Log.Warn("has no room for the deposit, and is not stocked until it has written that", "error", full)
	}
	p.unsaved = full != nil
	p.judge(c, lacking)
	return lacking, nil
}

// open returns a copy of all that the node has of a deposit, or nil if it cannot prove that committee yet.
func (p *Depositor) open(epoch uint64) *deposit.Deposit {
	d := p.holding(epoch)
	if d == nil {
		d = p.load(epoch)
	}
	if d == nil {
		return nil
	}
	d = d.Clone()
	if own, dealt := p.own.Load(epoch); dealt {
		if err := d.Add(own.([]byte)); err != nil {
			p.Log.Error("this node's own dealing for the deposit is false; test its memory and processor", "error", err)
		}
	}
	return d
}

// checksumSize is what [disk.WithChecksum] puts in front of a file's content.
const checksumSize = 4

// Read returns the deposit in a file. It goes by the proofs and not by the checksum, so that damage costs only the dealings that it hits.
func Read(fsys disk.FS, path string, g *genesis.Genesis) (*deposit.Deposit, error) {
	f, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, checksumSize+deposit.MaxBytes))
	if err != nil {
		return nil, err
	}
	return deposit.Parse(g, data[min(checksumSize, len(data)):])
}

func (p *Depositor) load(epoch uint64) *deposit.Deposit {
	if d, err := Read(p.FS, p.path(epoch), p.Genesis); err == nil && d.Committee.Epoch == epoch {
		return d
	}
	c, err := p.Committee(epoch)
	if err != nil {
		return nil
	}
	d, _ := deposit.New(p.State().Ledger, c)
	return d
}

// keep serves d from now on, and writes it unless its file is as it should be.
func (p *Depositor) keep(d *deposit.Deposit) error {
	p.held.Store(d.Committee.Epoch, d)
	if d.Dealers() == 0 {
		return nil
	}
	path, data := p.path(d.Committee.Epoch), d.Encode()
	if found, err := disk.Read(p.FS, path); err == nil && bytes.Equal(found, data) && disk.Verify(p.FS, path) == nil {
		return nil
	}
	return disk.Replace(p.FS, path, data)
}

// gather asks for the deposits, newest first, until one is whole.
func (p *Depositor) gather(ctx context.Context) {
	for _, epoch := range deposit.Epochs(p.State().Committee) {
		d := p.open(epoch)
		if d == nil || ctx.Err() != nil {
			continue
		}
		if p.answered[epoch] == nil {
			p.answered[epoch] = make(map[sign.PublicKey]bool)
		}
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		for _, node := range follow.CompleteDeposit(attempt, d, p.sources(d)) {
			p.answered[epoch][node.Addr.Key] = true
		}
		cancel()
		p.held.Store(epoch, d)
		if d.Whole() {
			return
		}
	}
}

// sources returns whom to ask in one attempt. Only a deposit's own dealers ask all of each other. Any other
// node asks a few of those, and a few of all nodes, since those dealers may be long gone.
func (p *Depositor) sources(d *deposit.Deposit) []remote.Node {
	var dealers, others []remote.Node
	for _, node := range slices.Concat(p.State().Registry.Pools...) {
		switch {
		case node.Key == p.ID:
		case sat(d.Committee.Committee, node.Key):
			dealers = append(dealers, remote.At(p.Network, node))
		default:
			others = append(others, remote.At(p.Network, node))
		}
	}
	follow.Shuffled(dealers)
	follow.Shuffled(others)
	if !sat(d.Committee.Committee, p.ID) {
		dealers = dealers[:min(sample, len(dealers))]
	}
	return slices.Concat(dealers, others[:min(sample, len(others))])
}

func sat(c *committee.Committee, node sign.PublicKey) bool {
	_, seated := c.SeatOf(node)
	return seated
}

func (p *Depositor) path(epoch uint64) string {
	return p.FS.PathJoin(p.Dir, fmt.Sprint(FilePrefix, epoch))
}
