package node

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/store"
	"tidewater.example/sealed/internal/store/segment"
	"tidewater.example/sealed/internal/wire"
)

// A view is the ledger as of one block, and this node's place in it.
type view struct {
	*ledger.State
	block *ledger.Block // the tip, or nil before the first
	*directory
}

// A directory says who is who. It changes only with a note or an epoch.
type directory struct {
	names     map[sign.PublicKey]string // of every node and gateway
	gateways  map[sign.PublicKey]bool
	standings map[sign.PublicKey]peer.Standing
	seat      int // of this node's pool, or -1 until the ledger lists it
	dealer    bool
}

func (n *node) now() *view { return n.view.Load() }

// dealsOrWon reports whether a node sits in this epoch, or is drawn for the next.
func (v *view) dealsOrWon(key sign.PublicKey) bool {
	_, seated := v.Committee.SeatOf(key)
	return seated || slices.ContainsFunc(v.Handover.Incoming(), func(winner committee.Node) bool { return winner.Key == key })
}

func (n *node) newView(s *ledger.State, tip *ledger.Block, before *view) *view {
	if before != nil && before.Registry == s.Registry && before.Committee == s.Committee {
		return &view{s, tip, before.directory}
	}
	d := &directory{
		names: make(map[sign.PublicKey]string), gateways: make(map[sign.PublicKey]bool),
		standings: make(map[sign.PublicKey]peer.Standing), seat: -1,
	}
	for seat, pool := range s.Registry.Pools {
		for _, member := range pool {
			d.standings[member.Key] = peer.Outsider
			if d.names[member.Key] = member.Name; member.Key == n.self {
				d.seat = seat
			}
		}
	}
	// A node that was replaced after it was drawn still serves its round.
	for seat, dealer := range s.Committee.Seats {
		d.standings[dealer.Key] = peer.Insider
		if d.names[dealer.Key] = dealer.Name; dealer.Key == n.self {
			d.seat, d.dealer = seat, true
		}
	}
	for _, dealer := range s.Handover.Incoming() {
		d.names[dealer.Key], d.standings[dealer.Key] = dealer.Name, peer.Insider
	}
	for _, g := range s.Registry.Gateways {
		d.names[g.Key], d.gateways[g.Key], d.standings[g.Key] = g.Name, true, peer.Insider
	}
	return &view{s, tip, d}
}

// publish makes v the node's view. A node that was replaced may come back in
// another pool, and must not take its old columns for that one's.
func (n *node) publish(v *view) error {
	if v.seat >= 0 {
		if err := n.store.Reseat(v.seat); err != nil {
			return err
		}
	}
	n.view.Store(v)
	return nil
}

// claimDir refuses a directory that another node or ledger has written to.
func (n *node) claimDir() error {
	if err := disk.MakeDir(n.FS, n.Dir); err != nil {
		return code.BadConfig.Errorf("dir: %v; name a folder that this user may write to, on a disk with room", err)
	}
	id := n.Genesis.ID()
	owner, path := slices.Concat(id[:], n.self[:]), n.FS.PathJoin(n.Dir, OwnerFile)
	found, err := disk.Load(n.FS, path)
	unmarked := errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrCorrupt)
	switch {
	case unmarked && !n.holdsForeignSecrets():
		return disk.Replace(n.FS, path, owner)
	case unmarked, err == nil && !bytes.Equal(found, owner):
		return code.BadConfig.Errorf("dir: %s belongs to another node or ledger; check the key, genesis and dir in the config, "+
			"and delete nothing: the directory may hold a share of the vault key", n.Dir)
	}
	return err
}

// openHistory loads the tip and the state. History too damaged for that is set
// aside, and fetched again like that of a new node.
func (n *node) openHistory() error {
	dir := n.FS.PathJoin(n.Dir, HistoryDir)
	err := n.loadHistory(dir)
	if !absent(err) {
		return err
	}
	aside := dir + ".damaged"
	n.Log.Error("history is damaged, and will be fetched again", "error", err, "moved_to", aside)
	if err := errors.Join(n.FS.RemoveAll(aside), n.FS.Rename(dir, aside), disk.SyncDir(n.FS, n.Dir)); err != nil {
		return err
	}
	return n.loadHistory(dir)
}

func (n *node) loadHistory(dir string) (err error) {
	if n.store, err = store.OpenSized(n.FS, dir, n.SegmentBytes); err != nil {
		return err
	}
	s, err := n.replay()
	if err == nil {
		err = n.publish(n.newView(s, n.store.Tip(), nil))
	}
	if err != nil {
		n.store.Close()
		return err
	}
	n.reportLoss(HistoryDir, n.store.Loss())
	return nil
}

// reportLoss tells the operator what a log was found to lack. The node makes up
// for it unaided, but a disk that loses synced records wants replacing.
func (n *node) reportLoss(log string, loss segment.Loss) {
	if loss.Damaged > 0 {
		n.Log.Warn("the disk has damaged records that were synced", "in", log, "stretches", loss.Damaged)
	}
	if loss.Torn > 0 {
		n.Log.Info("dropped writes that were cut short", "in", log, "stretches", loss.Torn)
	}
}

// replay rebuilds the state from the snapshot of the epoch's start and the few
// blocks with notes since, so it takes the same time whatever the history.
func (n *node) replay() (*ledger.State, error) {
	s, tip := ledger.NewState(n.Genesis), n.store.Tip()
	if tip == nil {
		return s, nil
	}
	if _, snapshot, err := n.store.Snapshot(); err == nil {
		s = new(ledger.State)
		if err := wire.Unmarshal(snapshot, s); err != nil {
			return nil, fmt.Errorf("the snapshot: %w", err)
		}
	} else if !absent(err) {
		return nil, err
	}
	heights, err := n.store.NoteHeights(s.Tip.Height + 1)
	if err != nil {
		return nil, err
	}
	for _, height := range append(heights, tip.Header.Height) {
		if height <= s.Tip.Height {
			continue
		}
		b, err := n.store.Block(height)
		if err != nil {
			return nil, err
		}
		if s, err = s.Apply(b); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// A link is a sealed block whose manifests are stored, and the state that it
// leads to if that is at hand.
type link struct {
	*ledger.Block
	after *ledger.State
}

// extend adds consecutive blocks of one epoch, but for those that are there
// already, and reports whether it moved the tip. Nobody sees them until they are
// durable. They share one sync: at one each, a node with a slow disk would gain
// nothing on the others. The caller holds n.extending.
func (n *node) extend(run ...link) (moved bool, err error) {
	before := n.now()
	if run = slices.DeleteFunc(run, func(l link) bool { return l.Header.Height <= before.Tip.Height }); len(run) == 0 {
		return false, nil
	}
	last := &run[len(run)-1].Header
	if err := n.must(n.append(before, run), fmt.Sprint("adding block ", last.Height)); err != nil {
		return false, err
	}
	if last.Closes() {
		v := n.now()
		n.Log.Info("a new committee sits", "epoch", v.Committee.Epoch, "round", v.Committee.Round, "height", last.Height, "dealer", v.dealer)
	}
	n.changed.raise()
	return true, nil
}

func (n *node) append(before *view, run []link) error {
	n.beginGrace(run[0].Header.Epoch)
	s := before.State
	for i := range run {
		if err := n.write(s, &run[i]); err != nil {
			return err
		}
		s = run[i].after
	}
	if err := n.store.Sync(); err != nil {
		return err
	}
	for _, l := range run {
		if t := n.term(l.Header.Epoch); t != nil {
			t.strike(l.Block, l.after)
		}
		if len(l.Body.Notes) > 0 {
			before = nil // the winners of a draw may have changed
		}
	}
	return n.publish(n.newView(s, run[len(run)-1].Block, before))
}

// write stores the block that follows s, unsynced, and fills in the state after it.
func (n *node) write(s *ledger.State, l *link) (err error) {
	if l.Header.Previous != s.Tip.Hash() {
		return fmt.Errorf("it is sealed, but does not follow this node's block %d: too many dealers are faulty", s.Tip.Height)
	}
	if l.after == nil {
		if l.after, err = s.Apply(l.Block); err != nil {
			return err
		}
	}
	if err := n.store.Append(l.Block); err != nil || !l.Header.Closes() {
		return err
	}
	return n.store.PutSnapshot(l.Header.Height, wire.Marshal(l.after))
}

// absent reports whether the store lacks a record, or lost it to damage.
func absent(err error) bool { return store.Absent(err) }

// lacks turns a failure to read from the block at height into a refusal, and has
// the block and its batches fetched again.
func (n *node) lacks(height uint64, err error) error {
	if !absent(err) {
		return err
	}
	select {
	case n.damaged <- height:
	default:
	}
	return code.Unavailable.Errorf("this node lacks a part of block %d", height)
}
