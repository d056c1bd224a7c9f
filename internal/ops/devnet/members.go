package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/member"
	"tidewater.example/sealed/internal/storage/profiles"
)

// Settlement names the member whose grant covers every trade.
const Settlement = deal.Office

const (
	profileCount                      = 8 // how many members get a folder
	authorityKeys, authorityThreshold = 3, 2
)

// MemberName returns the name of the i-th member.
func MemberName(i int) string { return fmt.Sprint("m", i) }

// A Seed gives the keys of all of a cluster's members, so that 40,000 of them
// need no more than one file.
type Seed [32]byte

// Seed reads the cluster's seed.
func (c *Cluster) Seed() (Seed, error) {
	key, err := config.LoadKey(c.path("members", "seed"))
	if err != nil {
		return Seed{}, err
	}
	return key.Seed(), nil
}

// Derive returns the secret for a member's name, or for another purpose.
func (s Seed) Derive(name string) [32]byte {
	return digest.Sum(digest.DevnetSecret, s[:], []byte(name))
}

// Keys returns a member's keys.
func (s Seed) Keys(name string) *share.Keys { return share.NewKeys(s.Derive(name)) }

// Members returns the keys of the first n members.
func (s Seed) Members(n int) []*share.Keys {
	keys, workers := make([]*share.Keys, n), runtime.GOMAXPROCS(0)
	var wg sync.WaitGroup
	for w := range workers {
		wg.Go(func() {
			for i := w; i < n; i += workers {
				keys[i] = s.Keys(MemberName(i))
			}
		})
	}
	wg.Wait()
	return keys
}

// makeSeed also puts settlement's grant in genesis.
func (c *Cluster) makeSeed() error {
	if err := disk.MakeDir(disk.OS, c.path("members")); err != nil {
		return err
	}
	key, err := config.NewKey(c.path("members", "seed"))
	if err != nil {
		return err
	}
	_, grant := Seed(key.Seed()).Keys(Settlement).GrantKey()
	c.Genesis.Grants = []genesis.Grant{{Key: grant, From: 1}}
	return nil
}

// enrol writes the profiles, the office and the rosters.
func (c *Cluster) enrol(o Options, officePorts []int) error {
	seed, err := c.Seed()
	if err != nil {
		return err
	}
	roster := &member.Roster{Ledger: c.Genesis.ID(), Number: 1, Flat: c.Genesis.Version < genesis.Version}
	roster.Cards = append(roster.Cards, member.Card{Name: Settlement, Address: seed.Keys(Settlement).Address()})
	for i, keys := range seed.Members(c.Members) {
		roster.Cards = append(roster.Cards, member.Card{Name: MemberName(i), Address: keys.Address()})
	}
	for _, card := range roster.Cards[:1+profileCount] {
		if _, err := profiles.Create(c.ProfileDir(card.Name), seed.Derive(card.Name), "../../genesis.json", o.roster()); err != nil {
			return err
		}
	}
	if o.Office {
		if err := c.addOffices(o, officePorts); err != nil {
			return err
		}
	}
	if roster.Endorsements, err = c.Endorse(roster.Digest()); err != nil {
		return err
	}
	if o.OneRoster {
		return roster.Save(c.RosterPath())
	}
	return c.HandOut(roster)
}

// roster returns the setting that names the roster file of a gateway or a profile.
func (o Options) roster() string {
	if o.OneRoster {
		return "../../" + rosterFile
	}
	return rosterFile
}

// HandOut replaces the roster file of the authority, and the own one of each gateway and profile.
func (c *Cluster) HandOut(roster *member.Roster) error {
	paths := []string{c.RosterPath(), c.MemberRosterPath(Settlement)}
	for i := range profileCount {
		paths = append(paths, c.MemberRosterPath(MemberName(i)))
	}
	for _, p := range c.Where(Process.IsGateway) {
		paths = append(paths, c.OwnRosterPath(p))
	}
	for _, p := range c.Offices() {
		paths = append(paths, c.OwnRosterPath(p))
	}
	for _, path := range paths {
		if err := roster.Save(path); err != nil {
			return err
		}
	}
	return nil
}

// enactFirstRoster returns the proof of a block that names a roster. Until there
// is one, it offers the decree for the roster that enrol wrote, and fails.
func (c *Cluster) enactFirstRoster(ctx context.Context) (*ledger.RegistryProof, error) {
	proof, err := c.registryAfter(ctx, 0)
	if err != nil || proof.Header.Roster.Number > 0 {
		return proof, err
	}
	roster, err := member.LoadRoster(c.RosterPath(), c.Genesis)
	if err != nil {
		return nil, err
	}
	err = c.Decree(ctx, ledger.Decree{Number: proof.Record.Decrees + 1, Act: ledger.ChangeMembers, Roster: roster.Ref()})
	return nil, cmp.Or(err, errors.New("the first roster is not on the ledger"))
}

func (c *Cluster) authorityKey(i int) string { return c.path("authority", fmt.Sprint("key", i)) }

func (c *Cluster) makeAuthority() error {
	if err := disk.MakeDir(disk.OS, c.path("authority")); err != nil {
		return err
	}
	a := &c.Genesis.Authority
	a.Threshold = authorityThreshold
	for i := range authorityKeys {
		key, err := config.NewKey(c.authorityKey(i))
		if err != nil {
			return err
		}
		a.Keys = append(a.Keys, key.Public())
	}
	return nil
}

// Endorse signs h with as many of the founding authority's keys as it takes.
func (c *Cluster) Endorse(h digest.Hash) ([]genesis.Endorsement, error) {
	holders, err := c.Holders()
	return endorse(holders, h), err
}

func endorse(holders []*sign.PrivateKey, h digest.Hash) (endorsements []genesis.Endorsement) {
	for _, key := range holders {
		endorsements = append(endorsements, genesis.Endorse(key, h))
	}
	return endorsements
}

// Holders returns as many of the founding authority's keys as a decree takes.
func (c *Cluster) Holders() ([]*sign.PrivateKey, error) { return c.holdersOf(&c.Genesis.Authority) }

// holdersOf returns a threshold of an authority's keys, from the files in the cluster's folder for them.
func (c *Cluster) holdersOf(a *genesis.Authority) (keys []*sign.PrivateKey, err error) {
	folder := c.path("authority")
	files, err := os.ReadDir(folder)
	if err != nil {
		return nil, err
	}
	wanted := slices.Clone(a.Keys)
	for _, file := range files {
		key, err := config.LoadKey(filepath.Join(folder, file.Name()))
		if err != nil || !slices.Contains(wanted, key.Public()) {
			continue
		}
		keys, wanted = append(keys, key), slices.DeleteFunc(wanted, func(k sign.PublicKey) bool { return k == key.Public() })
		if len(keys) == a.Threshold {
			return keys, nil
		}
	}
	return nil, code.BadConfig.Errorf("%s holds %d of the authority's keys, and a decree takes %d; put the holders' key files there", folder, len(keys), a.Threshold)
}
