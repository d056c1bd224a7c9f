// Package offices reads a profile's list of offices, and asks them what has become of offers. It lies below the SDK,
// which must know an offer's fate before it refuses an acceptance for good.
package offices

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/storage/config"
)

// File is the file of a profile that lists the offices. It holds one Contact, or an [[office]] table for each.
const File = "office.toml"

// Settlement is the name of the member that runs an office, unless a Contact names another.
const Settlement = "settlement"

// A Contact says how to reach an office. The address is not trusted: the
// server there must prove the key that the member has under the roster in force.
type Contact struct {
	Address  string `toml:"address"`  // host:port
	Member   string `toml:"member"`   // who runs it; the default is the member named settlement
	Priority int    `toml:"priority"` // the lowest is tried first, so give far offices a higher one
}

// Read returns the contacts that a profile holds.
func Read(profile string) ([]Contact, error) {
	path := filepath.Join(profile, File)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, code.BadConfig.Errorf(`%v; write the office's address there, as in address = "office.example.org:7440"`, err)
	}
	contacts, err := Parse(text)
	if err != nil {
		return nil, code.BadConfig.Errorf("%s: %v", path, err)
	}
	return contacts, nil
}

// Parse returns at least one, or an error.
func Parse(text []byte) ([]Contact, error) {
	var file struct {
		Contact
		Offices []Contact `toml:"office"`
	}
	if err := config.DecodeTOML(text, &file); err != nil {
		return nil, err
	}
	contacts := file.Offices
	if len(contacts) == 0 {
		contacts = []Contact{file.Contact}
	} else if file.Contact != (Contact{}) {
		return nil, errors.New("it has both [[office]] tables and settings outside them; give each office a table of its own")
	}
	listed := make(map[string]bool)
	for _, contact := range contacts {
		if err := config.CheckAddresses("address", contact.Address); err != nil {
			return nil, err
		}
		if listed[contact.Address] {
			return nil, fmt.Errorf("address: %s is listed twice", contact.Address)
		}
		listed[contact.Address] = true
	}
	return contacts, nil
}

// Rank returns the contacts in the order in which a member tries them. Those of one priority are ordered by a hash with the
// member's name (rendezvous hashing). So members are spread evenly, and those of a dead office spread evenly over the rest.
func Rank(contacts []Contact, name string) []Contact {
	ranked := slices.Clone(contacts)
	for i := range ranked {
		ranked[i].Member = cmp.Or(ranked[i].Member, Settlement)
	}
	weight := func(c Contact) []byte {
		sum := sha256.Sum256([]byte(name + "\x00" + c.Address))
		return sum[:]
	}
	slices.SortFunc(ranked, func(a, b Contact) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), slices.Compare(weight(a), weight(b)))
	})
	return ranked
}
