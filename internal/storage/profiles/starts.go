package profiles

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/storage/plain"
)

const (
	startsFile    = "roster-starts"
	startsVersion = 1
	maxStarts     = 1 << 16
)

// A RosterStart describes the first block whose roster has some number, or a later one. It tells
// when that roster's cards were admitted or retired. Finding it takes a search of the ledger.
type RosterStart struct {
	Roster  uint64
	TimeMs  uint64
	Version uint32 // of the protocol in the block's epoch, if it is Exact

	// Exact is false if the search stopped early, at some block under the roster. The first one is then no later.
	Exact bool
}

// Time returns the time of the block.
func (s RosterStart) Time() time.Time { return time.UnixMilli(int64(s.TimeMs)).UTC() }

// Code implements wire.Value.
func (s *RosterStart) Code(c *wire.Codec) {
	c.U64(&s.Roster)
	c.U64(&s.TimeMs)
	c.U32(&s.Version)
	c.Bool(&s.Exact)
}

// rosterStarts is the content of the file, which a CRC-32 of it follows.
type rosterStarts struct {
	ledger digest.Hash
	starts []RosterStart
}

func (r *rosterStarts) Code(c *wire.Codec) {
	c.Version(startsVersion)
	r.ledger.Code(c)
	wire.List(c, &r.starts, maxStarts)
}

// RosterStartsPath returns where the starts of the rosters that concern the member are kept.
// The file may be deleted, and the ledger is then searched again.
func (p *Profile) RosterStartsPath() string { return filepath.Join(p.Dir, startsFile) }

// ReadRosterStarts returns those in a file. One that is missing, damaged or of another ledger has none.
func ReadRosterStarts(path string, ledger digest.Hash) []RosterStart {
	data, err := os.ReadFile(path)
	if err != nil || len(data) < crc32.Size {
		return nil
	}
	content, sum := data[:len(data)-crc32.Size], data[len(data)-crc32.Size:]
	var file rosterStarts
	if crc32.ChecksumIEEE(content) != binary.BigEndian.Uint32(sum) || wire.Unmarshal(content, &file) != nil || file.ledger != ledger {
		return nil
	}
	return file.starts
}

// AddRosterStart adds one to a file. Of two processes that add at once, one may lose its entry, and will search again.
func AddRosterStart(path string, ledger digest.Hash, start RosterStart) error {
	starts := slices.DeleteFunc(ReadRosterStarts(path, ledger), func(s RosterStart) bool { return s.Roster == start.Roster })
	starts = append(starts, start)
	content := wire.Marshal(&rosterStarts{ledger, starts[max(0, len(starts)-maxStarts):]})
	content = binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
	return plain.AsFolderOwner(path, func() error { return plain.Replace(path, content) })
}
