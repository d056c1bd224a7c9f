// Package enroll makes a member's key and card, and replaces the key. Both the command and the agent offer these steps,
// because a small controller has only the agent.
package enroll

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"path/filepath"

	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/member"
	"tidewater.example/sealed/internal/storage/profiles"
)

func newSeed() (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}

// Init makes a profile with a new key, and tells its owner what to back up. An empty path stands for that file in the profile.
func Init(profile, genesisPath, rosterPath string, notes io.Writer) error {
	_, err := profiles.Create(profile, newSeed(), cmp.Or(genesisPath, "genesis.json"), cmp.Or(rosterPath, "roster.json"))
	if err == nil {
		fmt.Fprintf(notes, "Wrote %s. Back it up: without it the member cannot read its trades.\n", filepath.Join(profile, "key"))
	}
	return err
}

// ReplaceKey gives a profile a new key, and keeps the old one for reading.
func ReplaceKey(profile string, notes io.Writer) error {
	p, err := profiles.Load(profile)
	if err != nil {
		return err
	}
	if err := p.ReplaceKey(newSeed()); err != nil {
		return err
	}
	fmt.Fprintf(notes, "Wrote a new %s, and kept the old one in %s. Back up both, and have the new card admitted.\n",
		filepath.Join(profile, "key"), filepath.Join(profile, "former"))
	return nil
}

// Card writes the card with which the authority admits a profile's key under a name.
func Card(profile, name string, out io.Writer) error {
	p, err := profiles.Load(profile)
	if err != nil {
		return err
	}
	g, err := genesis.Load(p.Genesis) // the card's proof holds for this ledger alone
	if err != nil {
		return err
	}
	_, err = out.Write(config.JSON(member.SignCard(g.ID(), name, p.Keys)))
	return err
}
