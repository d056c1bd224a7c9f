//go:build unix

package node

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/node/permit"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/signing"
	"tidewater.example/sealed/internal/storage/watermark"
)

// A modelDealer is one run of a node. It opens, confirms and writes its watermark and its signing record
// with the node's own code. Its keeper, its history and its engine are models, as small as those two allow.
type modelDealer struct {
	follower
	*mountWorld
	history *modelFolder

	// As in a custody.Keeper.
	hasKey          bool
	onVolume        [2]bool
	offered, seated uint64
	ofD4cfc1f8      bool // which took no folder for a stand-in

	level *catchup.Place // as in a catchup.Planner

	// As in an ibft.Machine.
	record           *signing.Store
	epoch            uint64
	opening, durable ibft.Record
	height           uint64
	round            int
}

var modelSeat = sign.KeyFromSeed([32]byte{1}).Public()

func (d *modelDealer) Keyless() bool      { return !d.hasKey && !d.ofD4cfc1f8 }
func (d *modelDealer) LastSeated() uint64 { return d.seated }

func (d *modelDealer) KeysAreAway() bool {
	return d.isBare(keySide) && !d.mounts[keySide].look().key && !d.ofD4cfc1f8
}

func (d *modelDealer) isBare(side int) bool {
	d.mounts[side].look()
	return d.onVolume[side] && d.mounts[side].away
}

// open follows node.run. A mistyped path is a volume that is away, and of which no note tells.
func (d *modelDealer) open(mistyped bool) error {
	data, keys := d.mounts[dataSide], d.mounts[keySide]
	d.replica = &replica{process: &process{self: modelSeat, Config: Config{
		Genesis: d.genesis, FS: data, Dir: "/", KeyFS: keys, KeyFile: "/key", Log: slog.New(slog.DiscardHandler),
	}}}
	d.history = data.look()
	d.view.Store(d.viewAt(d.history.tip))
	folder := watermark.Pin(keys, d.KeyFile)
	d.hasKey = keys.look().key
	for _, m := range d.mounts {
		f := m.look()
		d.offered, d.seated = max(d.offered, f.offered), max(d.seated, f.seated)
	}
	for side, m := range d.mounts {
		own, other := m.look(), d.mounts[1-side].shown()
		d.onVolume[side] = !m.away || !mistyped && !own.noted && other.note[side]
	}
	d.noteMounts()
	// A limit: d4cfc1f8 confirmed a stand-in, the node does not know of the mount, and no secrets show a later seat.
	if in := keys.beneath.confirmedIn; keys.away && !d.onVolume[keySide] && in > 0 && in >= d.seated {
		d.excused = true
	}
	if err := d.loadWatermark(folder, d); err != nil {
		return err
	}
	return d.keep()
}

func (d *modelDealer) noteMounts() {
	for side, m := range d.mounts {
		if f := m.shown(); (f.noted || d.onVolume != [2]bool{}) && !(d.onVolume[side] && m.away) {
			f.noted, f.note = true, d.onVolume
		}
	}
}

func (d *modelDealer) viewAt(tip uint64) *view {
	s := new(ledger.State)
	s.Tip.Height, s.Committee = tip, &committee.Committee{Epoch: d.epochAfter(tip)}
	return &view{State: s}
}

// keep does what follows every block: it raises the watermark, takes a new seat, and mends the files of secrets.
func (d *modelDealer) keep() error {
	epoch := d.now().Committee.Epoch
	err := d.hold(d.now().State)
	if err == nil && d.offered == epoch && d.seated < epoch {
		err = errors.Join(d.mark.Begin(epoch), signing.Create(d.FS, d.engineDir(), epoch, modelSeat))
		d.seated, d.seatedAway = epoch, d.mounts[dataSide].away || d.mark.StandsIn()
	}
	if err == nil {
		err = d.mendWatermark()
	}
	if err != nil {
		return err
	}
	for side, m := range d.mounts {
		if f := m.shown(); !(d.onVolume[side] && m.away) {
			f.offered, f.seated = max(f.offered, d.offered), max(f.seated, d.seated)
			f.key = f.key || side == keySide && d.hasKey
		}
	}
	return nil
}

// follow fetches the blocks up to a height, and more if the node knows that it has held them. It has then caught up.
func (d *modelDealer) follow(height uint64) error {
	floor := signing.SignedHeight(d.FS, d.engineDir())
	for v := d.now(); v.Tip.Height < height || v.Tip.Height+1 < floor || d.rolledBack(v) || d.level == nil && !d.mayBeLevel(); v = d.now() {
		if v.Tip.Height == d.sealed {
			d.breaks("it waits for block %d, which nobody has sealed", d.sealed+1)
			return nil
		}
		d.history.tip++
		d.view.Store(d.viewAt(d.history.tip))
		if err := d.keep(); err != nil {
			return err
		}
	}
	now := d.place()
	if d.mayBeLevel() && (d.level == nil || d.mark.Mark().Unsure && d.level.Epoch != now.Epoch) {
		d.level = &now
	}
	if err := errors.Join(d.keep(), d.confirmWatermark(*d.level, now)); err != nil {
		return err
	}
	return d.matchEngine()
}

func (d *modelDealer) place() catchup.Place {
	v := d.now()
	return catchup.Place{Epoch: v.Committee.Epoch, Height: v.Tip.Height, MayClose: slices.Contains(d.closings, v.Tip.Height+1)}
}

// mayBeLevel reports whether a quorum of the committee that the dealer knows may be no further along. It may lack its last block.
func (d *modelDealer) mayBeLevel() bool { return d.place().Height+1 >= d.sealed || d.place().MayClose }

func (d *modelDealer) matchEngine() (err error) {
	v := d.now()
	if d.record != nil && d.epoch == v.Committee.Epoch {
		return nil
	}
	d.stopEngine()
	facts := map[permit.Fact]bool{
		permit.WatermarkUnsure: d.mark.Mark().Unsure, permit.Keyless: d.Keyless(), permit.NoSeatKeys: d.seated != v.Committee.Epoch,
	}
	if permit.Against(permit.RunEngine, func(f permit.Fact) bool { return facts[f] }) != permit.None {
		return nil
	}
	d.epoch, d.height = v.Committee.Epoch, 0
	d.record, d.opening, err = signing.Open(signing.Config{
		FS: d.FS, Dir: d.engineDir(), Mirror: d.mark, Chain: seal.Chain{Epoch: d.epoch, Keys: make([]sign.PublicKey, 4)}, Key: modelSeat, Log: d.Log,
	}, v.Tip.Height+1)
	if d.durable = d.opening; err == nil {
		d.checkMemory(v.Tip.Height + 1)
	}
	return err
}

func (d *modelDealer) stopEngine() {
	if d.record != nil {
		d.record.Close()
		d.record = nil
	}
}

// A castVote is a prepare or a commit that has left the node. Each is for another block.
type castVote struct {
	kind          ibft.Kind
	epoch, height uint64
	round         int
}

// checkMemory is the first rule. An engine that starts from a record must be unable to repeat any step, or to forget a lock.
func (d *modelDealer) checkMemory(next uint64) {
	r := d.opening
	for _, v := range d.cast {
		step := fmt.Sprintf("height %d, round %d", v.height, v.round)
		switch {
		case v.epoch != d.epoch || v.height < next || abstainsAt(r, v.height):
		case !coversStep(r, v.height, v.round):
			d.breaks("it may sign twice at %s", step)
		case v.kind == ibft.Commit && (r.Height != v.height || r.Lock.Votes == nil || r.Lock.Votes.Round < v.round):
			d.breaks("it has forgotten its lock of %s", step)
		}
	}
}

// These two say what docs/spec/ordering.md lets an engine sign after a start.

func abstainsAt(r ibft.Record, height uint64) bool { return height <= r.Forgotten || height < r.Height }

func coversStep(r ibft.Record, height uint64, round int) bool {
	return height < r.Height || height == r.Height && round <= r.Round || r.Height > 0 && height == r.Height+1 && round == 0
}

func (d *modelDealer) mayVote() bool {
	return d.record != nil && !abstainsAt(d.opening, d.now().Tip.Height+1)
}

// vote prepares and commits a new block, in the first round that is open to the dealer.
func (d *modelDealer) vote() error {
	if !d.mayVote() {
		return nil
	}
	if next := d.now().Tip.Height + 1; d.height != next {
		d.height, d.round = next, 0
	}
	for coversStep(d.opening, d.height, d.round) {
		d.round++
	}
	r := ibft.Record{Height: d.height, Round: d.round, Forgotten: d.opening.Forgotten}
	if d.durable.Height == d.height {
		r.Lock = d.durable.Lock
	}
	if !coversStep(d.durable, d.height, d.round) {
		if err := d.record.Save(r); err != nil {
			return err
		}
	}
	d.cast = append(d.cast, castVote{ibft.Prepare, d.epoch, d.height, d.round})
	block := ibft.NewBlock(fmt.Append(nil, len(d.cast)), nil)
	r.Lock = ibft.Proven{Votes: &ibft.Votes{Kind: ibft.Prepare, Round: d.round, Block: block.ID()}, Block: block}
	if err := d.record.Save(r); err != nil {
		return err
	}
	d.cast = append(d.cast, castVote{ibft.Commit, d.epoch, d.height, d.round})
	d.durable, d.round = r, d.round+1
	// The first rule rests on this, which shows a fault long before a history has turned it into a second signature.
	if m, _, _ := watermark.Peek(d.keyFolder().mem, d.KeyFile, d.genesis.ID(), modelSeat); m.Signed < d.height {
		d.breaks("its true watermark has missed a vote at height %d", d.height)
	}
	return nil
}
