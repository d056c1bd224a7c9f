package machine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/consensus"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
)

// History is what a machine had been given when it last stopped.
type History struct {
	Votes     []Vote
	Proposals []Proposal
	Blocks    []*Block
	// Damaged counts the bytes that were dropped from the log's end.
	Damaged int
	// Unreadable is the error of a read that failed. The log was dropped from there on.
	Unreadable error
}

// A Log is the file in which one machine after another logs its input. Each height's records
// replace the last one's, because making a file and syncing its folder costs more than a vote.
//
// CometBFT opens the log by its path, so this is the real file system.
type Log struct {
	Path string
	// finished is the height of the last machine that stopped with all its records in this file.
	finished uint64
}

// marker begins a log. Without it CometBFT would spend a sync on writing its own.
func marker() []byte {
	var b bytes.Buffer
	start := &consensus.TimedWALMessage{Time: never, Msg: consensus.EndHeightMessage{}}
	err := consensus.NewWALEncoder(&b).Encode(start)
	return must(b.Bytes(), err)
}

// Recover makes the log fit to start a machine from, and returns what it holds of that height.
// A log that is missing is created, and one that is damaged or unreadable is cut short.
func (l *Log) Recover(rules *Rules, height uint64) (history History, err error) {
	if l.finished != 0 && l.finished < height {
		err = reset(l.Path)
	} else {
		history, err = recoverLog(rules, height, l.Path)
	}
	l.finished = 0
	if err != nil {
		return History{}, fmt.Errorf("recovering %s: %w", l.Path, err)
	}
	return history, nil
}

// reset leaves only the marker. The height's first vote syncs that. A crash before then may
// bring back records of the last height, which recoverLog drops.
func reset(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	n, err := f.Write(marker())
	return errors.Join(err, f.Truncate(int64(n)), f.Close())
}

func recoverLog(rules *Rules, height uint64, path string) (History, error) {
	rotated, err := rotatedFrom(path)
	if err != nil {
		return History{}, err
	}
	log, unreadable, err := readLog(append(rotated, path))
	if err != nil {
		return History{}, err
	}
	history, good := parse(rules, height, log)
	history.Unreadable = unreadable
	if len(good) == 0 && unreadable != nil {
		good = marker() // in a new file, since a write over a bad sector may fail too
	}
	if len(good) == 0 {
		err = reset(path)
	} else {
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

// readLog joins a log's files, up to the first read that fails. That is damage like any other, for
// which the signing record and the spare make up. A file that cannot be opened is an error.
func readLog(names []string) (log []byte, unreadable, err error) {
	for _, name := range names {
		f, err := os.Open(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, nil, err
		}
		data, unreadable := io.ReadAll(f)
		_ = f.Close() // nothing was written
		log = append(log, data...)
		if unreadable != nil {
			return log, unreadable, nil
		}
	}
	return log, nil, nil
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

// parse reads a log up to its first bad record. It returns the good records, or none if the
// marker is damaged or the log is another height's.
func parse(rules *Rules, height uint64, log []byte) (History, []byte) {
	start := marker()
	if !bytes.HasPrefix(log, start) {
		return History{Damaged: len(log)}, nil
	}
	rest, end := bytes.NewReader(log[len(start):]), len(start)
	decoder, r := consensus.NewWALDecoder(rest), &replay{rules: rules, height: height}
	for {
		record, err := decoder.Decode()
		if err != nil {
			break
		}
		msg, err := consensus.WALToProto(record.Msg)
		if err == nil && heightOf(msg) != height && end == len(start) {
			return History{}, nil
		}
		if err != nil || heightOf(msg) != height || !r.add(msg) {
			break
		}
		end = len(log) - rest.Len()
	}
	r.Damaged = len(log) - end
	return r.History, log[:end]
}

// heightOf returns the height of the machine that wrote a record.
func heightOf(record *cmtcons.WALMessage) uint64 {
	info := record.GetMsgInfo()
	if info == nil {
		return uint64(max(record.GetEventDataRoundState().GetHeight(), record.GetTimeoutInfo().GetHeight()))
	}
	msg := &info.Msg
	if p := msg.GetProposal(); p != nil {
		return uint64(p.Proposal.Height)
	}
	return uint64(max(msg.GetVote().GetVote().GetHeight(), msg.GetBlockPart().GetHeight()))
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
		if int(v.ValidatorIndex) >= r.rules.validators.Size() {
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
