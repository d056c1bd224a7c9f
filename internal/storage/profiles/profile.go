package profiles

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/plain"
)

// version is the format of a profile.
const version = 1

// The files of a profile.
const (
	keyFile        = "key"
	settingsFile   = "profile.toml"
	checkpointFile = "checkpoint"
	fetchedFile    = "fetched-roster.json"
	formerFolder   = "former" // of the key files that have been replaced
)

// A Profile is the folder in which a member keeps its key, where to find
// genesis and the roster, and the latest committee that it has verified.
type Profile struct {
	Dir             string
	Keys            *share.Keys
	Former          []*share.Keys  // those that Keys has replaced
	Genesis, Roster string         // paths
	FirstCard       sign.PublicKey // or zero; see SetFirstCard
}

// settings is profile.toml. A relative path starts at the profile.
type settings struct {
	Version int    `toml:"version"`
	Genesis string `toml:"genesis"`
	Roster  string `toml:"roster"`

	// FirstCard is the signing key of the member's oldest card that an order's key with no time may have a trade under.
	FirstCard string `toml:"first_card,omitempty"`
}

// Create makes a profile for the member with this seed, and never
// overwrites one. The files that it points to need not exist yet.
func Create(dir string, seed [32]byte, genesisPath, rosterPath string) (*Profile, error) {
	content, err := toml.Marshal(settings{Version: version, Genesis: genesisPath, Roster: rosterPath})
	if err == nil {
		err = plain.MakeHome(dir)
	}
	if err == nil {
		err = plain.Create(filepath.Join(dir, keyFile), config.MemberSeed.Line(seed))
	}
	if err == nil {
		err = plain.Create(filepath.Join(dir, settingsFile), content)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil, code.BadConfig.Errorf("%s holds a profile already; choose another folder", dir)
	} else if err != nil {
		return nil, fmt.Errorf("creating the profile: %w", err)
	}
	return Load(dir)
}

// Load reads a profile.
func Load(dir string) (*Profile, error) {
	path := filepath.Join(dir, settingsFile)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, code.BadConfig.Errorf("%v; give the folder of a member's profile", err)
	}
	var s settings
	if err := config.DecodeTOML(content, &s); err != nil {
		return nil, code.BadConfig.Errorf("%s: %v; it takes version, genesis, roster and first_card", path, err)
	}
	switch {
	case s.Version == 0:
		return nil, code.BadConfig.Errorf("%s: version: is missing; the file needs version = %d, genesis and roster", path, version)
	case s.Version != version:
		return nil, code.BadConfig.Errorf("%s: version: is %d, but this build reads %d; use a matching build", path, s.Version, version)
	case s.Genesis == "" || s.Roster == "":
		return nil, code.BadConfig.Errorf("%s: genesis, roster: give the path of each", path)
	}
	err = cmp.Or(config.Locate("genesis", &s.Genesis, dir), config.Locate("roster", &s.Roster, dir))
	if err != nil {
		return nil, code.BadConfig.Errorf("%s: %v", path, err)
	}
	var firstCard sign.PublicKey
	if s.FirstCard != "" && firstCard.UnmarshalText([]byte(s.FirstCard)) != nil {
		return nil, code.BadConfig.Errorf("%s: first_card: is not a signing key in hexadecimal, as on a card; remove it, and set it again", path)
	}

	seed, _, err := config.LoadSeed(filepath.Join(dir, keyFile), config.MemberSeed)
	if err != nil {
		return nil, err
	}
	former, err := loadFormer(filepath.Join(dir, formerFolder))
	if err != nil {
		return nil, err
	}
	return &Profile{Dir: dir, Keys: share.NewKeys(seed), Former: former, Genesis: s.Genesis, Roster: s.Roster, FirstCard: firstCard}, nil
}

// firstCardLine matches the setting in profile.toml, which has no tables.
var firstCardLine = regexp.MustCompile(`(?m)^[ \t]*["']?first_card["']?[ \t]*=.*\n?`)

// SetFirstCard writes the setting first_card into a profile, and keeps the file's other lines and comments.
func SetFirstCard(dir string, key sign.PublicKey) error {
	path := filepath.Join(dir, settingsFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("setting first_card: %w", err)
	}
	rest := bytes.TrimRight(firstCardLine.ReplaceAll(text.Decode(data), nil), "\r\n")
	data = fmt.Appendf(rest, "\nfirst_card = '%v'\n", key)
	if err := config.DecodeTOML(data, new(settings)); err != nil {
		return code.BadConfig.Errorf("%s: %v; mend the file, or write first_card = '%v' into it by hand", path, err, key)
	}
	if err := plain.AsOwnerOf([]string{path}, func() error { return plain.Replace(path, data) }); err != nil {
		return fmt.Errorf("setting first_card: %w", err)
	}
	return nil
}

// loadFormer reads each file whose name ends in "key". A crash may have left temporary files beside them.
func loadFormer(dir string) (former []*share.Keys, err error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, code.BadConfig.Errorf("%v; it is the folder of the member's former keys", err)
	}
	for _, f := range files {
		if !strings.HasSuffix(f.Name(), keyFile) {
			continue
		}
		seed, _, err := config.LoadSeed(filepath.Join(dir, f.Name()), config.MemberSeed)
		if err != nil {
			return nil, err
		}
		former = append(former, share.NewKeys(seed))
	}
	return former, nil
}

// ReplaceKey gives the profile the key of a new seed. The old key is kept among the former
// ones, and is durable there before it is overwritten. The profile must then be loaded again.
func (p *Profile) ReplaceKey(seed [32]byte) error {
	return plain.AsOwnerOf([]string{filepath.Join(p.Dir, keyFile)}, func() error { return p.replaceKey(seed) })
}

func (p *Profile) replaceKey(seed [32]byte) error {
	path, folder := filepath.Join(p.Dir, keyFile), filepath.Join(p.Dir, formerFolder)
	unlock, err := plain.Lock(context.Background(), path)
	if err != nil {
		return fmt.Errorf("replacing the key: %w", err)
	}
	defer unlock()
	old, _, err := config.LoadSeed(path, config.MemberSeed) // another process may have replaced p.Keys
	if err != nil {
		return err
	}
	kept := filepath.Join(folder, fmt.Sprintf("%v.%s", share.NewKeys(old).Address().Sign, keyFile))
	err = plain.MakeDir(folder)
	if err == nil {
		err = keepFormer(path, kept, config.MemberSeed.Line(old))
	}
	if err == nil {
		err = plain.Replace(path, config.MemberSeed.Line(seed))
	}
	if err != nil {
		return fmt.Errorf("replacing the key: %w", err)
	}
	return nil
}

// keepFormer writes the content of the key file at path under the name kept. If the key file is a
// symbolic link, so is kept, and the old key stays on the volume that its owner chose for it.
func keepFormer(path, kept string, content []byte) error {
	target, err := plain.Target(path)
	if err != nil {
		return err
	}
	if target == path {
		return plain.Replace(kept, content)
	}
	beside := filepath.Join(filepath.Dir(target), filepath.Base(kept))
	if err := plain.Replace(beside, content); err != nil {
		return err
	}
	err = os.Symlink(beside, kept)
	if errors.Is(err, fs.ErrExist) { // an earlier try got this far
		err = plain.Replace(kept, content)
	}
	return cmp.Or(err, plain.SyncDir(filepath.Dir(kept)))
}

// CheckpointPath returns where the latest committee is kept. The file may be
// deleted, which only takes the member's pin back to that of its roster.
func (p *Profile) CheckpointPath() string { return filepath.Join(p.Dir, checkpointFile) }

// FetchedRosterPath returns where the last roster that came from a gateway is kept.
// The file may be deleted, and is then fetched again.
func (p *Profile) FetchedRosterPath() string { return filepath.Join(p.Dir, fetchedFile) }
