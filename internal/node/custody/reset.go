package custody

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

const (
	// alarmEvery is how often the log repeats that the node is locked out.
	alarmEvery = time.Minute
	// resetTimeout is how long one gateway can hold up a reset, before another is tried.
	resetTimeout = 2 * time.Second
	// farAhead is how far the ledger's time must be ahead of the node's clock for the operator to be told it.
	farAhead = time.Hour
)

// An alarm remembers what the operator was last told.
type alarm struct {
	told    time.Time
	refusal string // why the reset file was not taken up
	posting bool   // the node held a reset that the ledger had yet to take
}

// raiseAlarm keeps the log and LockedOut in step with the participant.
func (k *Keeper) raiseAlarm(s *ledger.State) {
	locked := k.participant.LockedOut()
	was := k.lockedOut.Swap(locked)
	if k.alarm.posting && k.participant.WantsReset() {
		k.alarm = alarm{}
		k.Log.Error("the ledger has not taken this node's reset, which has expired or been outranked; make a new one", "run", k.resetCommand(s))
	}
	k.alarm.posting = locked && !k.participant.WantsReset()
	switch {
	case !locked && was:
		k.alarm = alarm{}
		k.Log.Info("the ledger lists this node's key again", "height", s.Tip.Height)
	case k.participant.WantsReset() && time.Since(k.alarm.told) >= alarmEvery:
		k.alarm.told = time.Now()
		k.Log.Error("locked out: this node does not have the key that the ledger lists for it. If its key file was not lost "+
			"or restored, somebody else has used a copy, so secure the machine first. Then reset it with the operator's key",
			"run", k.resetCommand(s), "height", s.Tip.Height)
	}
}

// resetCommand returns what the operator should run. A reset expires by the ledger's time, and must exceed
// the node's generation there. The tool sees neither, and takes both from its clock.
func (k *Keeper) resetCommand(s *ledger.State) string {
	command := k.ResetCommand
	if dated := time.UnixMilli(int64(s.Tip.TimeMs)); time.Until(dated) >= farAhead {
		command += " --ledger-time " + dated.UTC().Format(time.RFC3339)
	}
	if e := s.Handover.KeyEntry(k.ID); e != nil && e.Generation > uint64(time.Now().Add(time.Minute).Unix()) {
		command += fmt.Sprint(" --after ", e.Generation)
	}
	return command
}

// takeReset offers the participant the operator's reset file, if the node is locked out
// and there is one. It reports whether the file was taken, and is to be erased.
func (k *Keeper) takeReset(s *ledger.State) bool {
	if !k.participant.WantsReset() {
		return false
	}
	path := k.Key + keyring.ResetSuffix
	file, _, err := keyring.ReadKeyFile(k.KeyFS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return false
	}
	if err == nil {
		k.inMemory(func() {
			err = k.participant.TakeReset(s.Handover, file, max(uint64(time.Now().UnixMilli()), s.Tip.TimeMs))
		})
	}
	if err == nil {
		k.Log.Info("took up the operator's reset", "file", path)
		return true
	}
	if refusal := err.Error(); refusal != k.alarm.refusal {
		k.alarm.refusal = refusal
		if errors.Is(err, fs.ErrPermission) {
			k.Log.Error("cannot read the reset; chown it to the user that runs the node", "file", path, "error", err)
		} else {
			k.Log.Error("cannot use the reset; remove the file and make a new one", "file", path, "error", err, "run", k.resetCommand(s))
		}
	}
	return false
}

// eraseSpentReset finishes what a crash cut short, after the key file had taken a reset's
// place. The file would otherwise keep a key for good, and be in the way of the next reset.
func (k *Keeper) eraseSpentReset(key *ratchet.File) error {
	path := k.Key + keyring.ResetSuffix
	file, _, err := keyring.ReadKeyFile(k.KeyFS, path)
	spent := errors.Is(err, disk.ErrBlank)
	if err == nil {
		spent = file.ID == key.ID && file.Key == nil && file.Generation <= key.Generation
		file.Erase()
	}
	if !spent {
		return nil
	}
	return disk.Shred(k.KeyFS, path)
}

// A reset is an encoded ledger.Note on its way to one of the gateways.
type reset struct {
	note     []byte
	gateways []genesis.Gateway
}

// sendResets posts through a gateway, as the authority does, because the dealers take no
// note from a node whose key they do not know.
func (k *Keeper) sendResets(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case r := <-k.resets:
			if len(r.gateways) > 0 {
				k.sendReset(ctx, r.gateways[random.Shared.IntN(len(r.gateways))], r.note)
			}
		}
	}
}

func (k *Keeper) sendReset(ctx context.Context, g genesis.Gateway, note []byte) {
	gateway := api.NewClientOver(k.Dial, api.Audience{Ledger: k.Genesis.ID(), Gateway: g.Key}, g.Address)
	defer gateway.Close()
	call, cancel := context.WithTimeout(ctx, resetTimeout)
	defer cancel()
	if err := gateway.Post(call, note); err != nil && ctx.Err() == nil {
		k.Log.Warn("a gateway did not take this node's reset, which will be sent again", "gateway", g.Name, "error", err)
	}
}
