// Package notes lets a command tell the agent of its profile about the offers that it signs or accepts, so that they count
// towards the agent's limits. Nothing else could, since an offer is on no ledger until it is accepted.
package notes

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/storage/plain"
)

// A Commitment is energy that a member may have to deliver or take.
type Commitment struct {
	Deal     deal.ID   `json:"deal"`
	Sells    bool      `json:"sells"`
	Wh       uint64    `json:"wh"`
	Price    *int64    `json:"price,omitempty"` // nil in the records of 0.4.0
	Start    time.Time `json:"start"`
	End      time.Time `json:"end"`
	Deadline time.Time `json:"deadline"`
	Listed   bool      `json:"listed,omitempty"`  // it is only an office's word
	Offered  bool      `json:"offered,omitempty"` // the agent has held it to the limits as an offer of the member's own

	Ledger digest.Hash `json:"ledger,omitzero"` // on which the agent made it
	// Tickets name the entries of the outbox that may hold the member's acceptances of the deal. It has none if anything else commits the member to it.
	Tickets []string `json:"tickets,omitempty"`
}

// CommitmentOf returns what a deal commits one of its parties to.
func CommitmentOf(id deal.ID, t *deal.Terms, party string) Commitment {
	return Commitment{Deal: id, Sells: t.Seller == party, Wh: t.AmountWh, Price: new(t.Price), Start: t.Start, End: t.End, Deadline: t.Expires}
}

// TicketOf returns the name by which the agent knows the entry of the outbox under a bare key.
func TicketOf(key string) string {
	text, _ := json.Marshal(key) // every string encodes
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:16])
}

const (
	// FolderName is that of the notes' folder, in the agent's.
	FolderName = "notes"
	// TokenFile is the file of a profile that has the agent's token.
	TokenFile = "agent.token"
	// MarkPrefix begins the name of the file by which the agent tells a folder from a restored one. The part after the name's last hyphen is free to change.
	MarkPrefix = "complete-"

	suffix = ".note"
)

// Folder returns that of a profile's notes.
func Folder(profile string) string { return filepath.Join(profile, "agent", FolderName) }

// hasAgent reports whether an agent has run in a profile. Its token shows that even if its folder was removed under it.
func hasAgent(profile string) bool {
	_, folderErr := os.Lstat(filepath.Dir(Folder(profile)))
	_, tokenErr := os.Lstat(filepath.Join(profile, TokenFile))
	return !errors.Is(folderErr, fs.ErrNotExist) || !errors.Is(tokenErr, fs.ErrNotExist)
}

// Leave durably notes a party's side of an offer, if the profile has an agent. Call it before the offer leaves the process.
func Leave(profile string, o *deal.Offer, party string) error {
	return tell(profile, o, func(stem string) error { return write(stem, CommitmentOf(o.Deal, &o.Terms, party)) })
}

// tell runs a write to the notes' folder, if an offer concerns an agent. The write gets a new path, to which it adds a suffix.
func tell(profile string, o *deal.Offer, write func(stem string) error) error {
	if o.Kind != deal.KindDeal || !hasAgent(profile) {
		return nil
	}
	dir := Folder(profile)
	err := plain.AsOwnerOf([]string{dir, filepath.Dir(dir), filepath.Join(profile, TokenFile)}, func() error {
		if err := plain.MakeDir(dir); err != nil {
			return err
		}
		return write(filepath.Join(dir, o.Deal.String()+"."+rand.Text()))
	})
	if err != nil {
		return fmt.Errorf("the profile's agent could not be told of the deal, so its limits would miss it: %w", err)
	}
	return nil
}

// write renames the folder's mark after it has written the note, so no backup that lacks the note has the present mark.
func write(stem string, c Commitment) error {
	data, err := json.Marshal(c)
	if err != nil {
		return err
	}
	if err := plain.Replace(stem+suffix, data); err != nil {
		return err
	}
	dir := filepath.Dir(stem)
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, f := range files {
		name := f.Name()
		if !strings.HasPrefix(name, MarkPrefix) || name == MarkPrefix { // the agent has yet to name that one
			continue
		}
		next := name[:strings.LastIndexByte(name, '-')+1] + rand.Text()
		err := os.Rename(filepath.Join(dir, name), filepath.Join(dir, next))
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // another command's renaming serves as well
			return err
		}
	}
	return plain.SyncDir(dir)
}

// Take gives keep each note, and removes it once keep has succeeded. Calls may overlap.
func Take(profile string, keep func(Commitment) error) error {
	files, _ := os.ReadDir(Folder(profile)) // a folder that is gone has no notes
	for _, f := range files {
		if filepath.Ext(f.Name()) != suffix {
			continue
		}
		path := filepath.Join(Folder(profile), f.Name())
		data, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue // another call has kept it
		} else if err != nil {
			return err
		}
		var c Commitment
		if json.Unmarshal(data, &c) == nil { // like a damaged commitment, a damaged note must not stop every deal
			if err := keep(c); err != nil {
				return err
			}
		}
		_ = os.Remove(path) // one that stays is kept again
	}
	return nil
}
