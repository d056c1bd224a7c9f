package oldrefs

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
)

// A Slip is what an earlier build's outbox kept of one trade.
type Slip struct {
	Path    string
	Mark    *share.Mark  // of its reference, or nil if the outbox did not know that
	ID      share.ID     // or zero, if the slip is damaged
	Draft   *share.Draft // or nil, if the outbox had the trade's receipt
	Damaged bool
}

// Outboxes returns the folders in which earlier builds kept a profile's slips: its own outbox,
// and the others that its file "outboxes" lists as one quoted path on each line. They need not exist.
func Outboxes(profile string) ([]string, error) {
	dirs := []string{filepath.Join(profile, "outbox")}
	listed, err := os.ReadFile(filepath.Join(profile, "outboxes"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range strings.SplitSeq(string(listed), "\n") {
		if dir, err := strconv.Unquote(line); err == nil { // a crash may have torn the line
			dirs = append(dirs, dir)
		}
	}
	return dirs, nil
}

const markDigits, hashDigits = 2 * len(share.Mark{}), 2 * len(digest.Hash{})

// A slipName is one way in which an outbox named its slips. Between the prefix and
// the suffix stand so many hexadecimal digits, which begin with the reference's mark.
type slipName struct {
	prefix string
	digits int
	suffix string
}

// slipNames lists those ways, by the folder inside the outbox. It leaves out the slips with 64 digits
// in "recovered", which are named for a trade's content because its reference was unknown.
var slipNames = map[string][]slipName{
	".": {
		{"", hashDigits, ".slip"},                        // the outbox's own trades
		{"unclaimed-", markDigits + hashDigits, ".slip"}, // those of an earlier build, in any outbox
	},
	"recovered": {{"", markDigits, ".slip"}, {"", markDigits, ".slip.void"}}, // read back from the ledger
	"others":    {{"", markDigits, ".slip"}},                                 // of the member's other outboxes
	"earlier":   {{"", markDigits, ".slip"}},                                 // of an outbox that this one may have replaced
}

func (n slipName) mark(name string) (mark share.Mark, ok bool) {
	name, hasPrefix := strings.CutPrefix(name, n.prefix)
	name, hasSuffix := strings.CutSuffix(name, n.suffix)
	digits, err := hex.DecodeString(name)
	if !hasPrefix || !hasSuffix || len(name) != n.digits || err != nil {
		return mark, false
	}
	return share.Mark(digits), true
}

// ReadSlips returns all the slips in an outbox of any earlier build, in the order of their paths. A folder that does not exist has none.
func ReadSlips(outbox string) (slips []Slip, _ error) {
	for folder, names := range slipNames {
		files, err := list(filepath.Join(outbox, folder))
		if err != nil {
			return nil, err
		}
		for _, f := range files {
			for _, name := range names {
				mark, ok := name.mark(f.Name())
				if !ok {
					continue
				}
				slip := Slip{Path: filepath.Join(outbox, folder, f.Name()), Mark: &mark}
				if err := slip.read(); err != nil {
					return nil, err
				}
				// A slip of no trade stood for an offer that had expired.
				if slip.Damaged || slip.ID != (share.ID{}) {
					slips = append(slips, slip)
				}
			}
		}
	}
	// An empty file there stood for a trade that was written off, and whose mark so could not be read.
	unread := filepath.Join(outbox, "recovered", "unread")
	files, err := list(unread)
	for _, f := range files {
		slip := Slip{Path: filepath.Join(unread, f.Name())}
		if slip.ID.UnmarshalText([]byte(f.Name())) == nil {
			slips = append(slips, slip)
		}
	}
	slices.SortFunc(slips, func(a, b Slip) int { return strings.Compare(a.Path, b.Path) })
	return slips, err
}

func list(dir string) ([]fs.DirEntry, error) {
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return files, err
}

func (s *Slip) read() error {
	data, err := os.ReadFile(s.Path)
	if err != nil {
		return err
	}
	if wire.Unmarshal(data, wire.Func(s.decode)) != nil {
		s.ID, s.Draft, s.Damaged = share.ID{}, nil, true
	}
	return nil
}

// decode reads the format that all earlier builds share:
//
//	u8(2) ‖ ID ‖ summary ‖ optional(draft) ‖ checksum, and in some slips a position with its complement
func (s *Slip) decode(c *wire.Codec) {
	var summary, checksum digest.Hash
	c.Version(2)
	s.ID.Code(c)
	summary.Code(c)
	wire.Optional(c, &s.Draft)
	checksum.Code(c)
	if c.Failed() {
		return
	}
	var draft []byte
	if s.Draft != nil {
		draft = wire.Marshal(s.Draft)
	}
	if checksum != digest.Sum(digest.OutboxSlip, s.ID[:], summary[:], draft) {
		c.Fail("the slip fails its checksum")
	}
	if c.More() {
		var position [16]byte // the ledger gives it again
		c.Fixed(position[:])
	}
}
