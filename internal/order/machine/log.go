package machine

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/consensus"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/seal"
)

// History is what a machine had been given when it last stopped.
type History struct {
	Votes     []Vote
	Proposals []Proposal
	Blocks    []*Block
	// Damaged counts the bytes that were dropped from the log's end.
	Damaged int
}

// Recover makes the log at path fit to start a machine from, and returns what it
// holds. A log that is missing is created, and one that is damaged is cut short.
//
// CometBFT opens the log by its path, so this is the real file system.
func Recover(rules *Rules, height uint64, path string) (History, error) {
	history, err := recoverLog(rules, height, path)
	if err != nil {
		return History{}, fmt.Errorf("recovering %s: %w", path, err)
	}
	return history, nil
}

func recoverLog(rules *Rules, height uint64, path string) (History, error) {
	rotated, err := rotatedFrom(path)
	if err != nil {
		return History{}, err
	}
	var log []byte
	for _, name := range append(rotated, path) {
		data, err := os.ReadFile(name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return History{}, err
		}
		log = append(log, data...)
	}
	history, good := parse(rules, height, log)
	switch {
	case len(good) == 0:
		// The first vote syncs this, which saves the sync that CometBFT spends on an empty log.
		var start bytes.Buffer
		err = consensus.NewWALEncoder(&start).Encode(&consensus.TimedWALMessage{Time: never, Msg: consensus.EndHeightMessage{}})
		if err == nil {
			err = os.WriteFile(path, start.Bytes(), 0o600)
		}
	default:
		// What we read may have outlived its process in the page cache alone.
		err = rewrite(path, good)
	}
	for _, name := range rotated {
		if err == nil {
			err = os.Remove(name)
		}
	}
	if err != nil {
		return History{}, err
	}
	return history, disk.SyncDir(disk.OS, filepath.Dir(path))
}

// rotatedFrom lists, oldest first, the files that CometBFT cut from the log at path.
func rotatedFrom(path string) (names []string, err error) {
	dir := filepath.Dir(path)
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if ok, _ := filepath.Match(filepath.Base(path)+".[0-9][0-9][0-9]", entry.Name()); ok {
			names = append(names, filepath.Join(dir, entry.Name()))
		}
	}
	return names, err
}

func rewrite(path string, data []byte) error {
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = f.Write(data); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return err
	}
	return disk.SyncDir(disk.OS, filepath.Dir(path))
}

// parse reads a log up to its first bad record. It returns the good records
// from the last start marker on, or none if there is no such marker.
func parse(rules *Rules, height uint64, log []byte) (History, []byte) {
	var (
		rest       = bytes.NewReader(log)
		decoder    = consensus.NewWALDecoder(rest)
		r          *replay
		start, end int
	)
	for {
		record, err := decoder.Decode()
		if err != nil {
			break
		}
		if marker, ok := record.Msg.(consensus.EndHeightMessage); ok && marker.Height == 0 {
			r, start = &replay{rules: rules, height: height}, end
		} else if msg, err := consensus.WALToProto(record.Msg); ok || err != nil || r == nil || !r.add(msg) {
			break
		}
		end = len(log) - rest.Len()
	}
	if r == nil {
		return History{Damaged: len(log)}, nil
	}
	r.Damaged = len(log) - end
	return r.History, log[start:end]
}

// A replay turns log records back into a machine's input.
type replay struct {
	History
	rules    *Rules
	height   uint64
	proposal *cmtproto.Proposal // the last one, whose parts follow it
	parts    []byte
}

// add reports whether the record can belong to this height's log.
func (r *replay) add(record *cmtcons.WALMessage) bool {
	info := record.GetMsgInfo()
	if info == nil {
		return true
	}
	switch msg := info.Msg.Sum.(type) {
	case *cmtcons.Message_Vote:
		v := msg.Vote.Vote
		if uint64(v.Height) != r.height || int(v.ValidatorIndex) >= r.rules.validators.Size() {
			return false
		}
		vote := Vote{Kind: seal.Kind(v.Type), Round: int(v.Round), Block: protoID(v.BlockID), Seat: int(v.ValidatorIndex)}
		copy(vote.Signature[:], v.Signature)
		r.Votes = append(r.Votes, vote)
	case *cmtcons.Message_Proposal:
		r.proposal = &msg.Proposal.Proposal
	case *cmtcons.Message_BlockPart:
		r.addPart(&msg.BlockPart.Part)
	}
	return true
}

func (r *replay) addPart(part *cmtproto.Part) {
	if part.Index == 0 {
		r.parts = nil
	}
	r.parts = append(r.parts, part.Bytes...)
	var wrapped cmtproto.Block
	if int64(part.Index)+1 != part.Proof.Total || wrapped.Unmarshal(r.parts) != nil || len(wrapped.Data.Txs) != 2 {
		return
	}
	block := r.rules.Block(r.height, wrapped.Data.Txs[0], wrapped.Data.Txs[1])
	r.Blocks = append(r.Blocks, block)
	if p := r.proposal; p != nil && protoID(p.BlockID) == block.ID {
		proposal := Proposal{Round: int(p.Round), Polka: int(p.PolRound), Block: block}
		copy(proposal.Signature[:], p.Signature)
		r.Proposals, r.proposal = append(r.Proposals, proposal), nil
	}
}
