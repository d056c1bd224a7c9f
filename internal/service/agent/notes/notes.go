// Package notes lets a command tell the agent of its profile about the offers that it signs or accepts, so that they count
// towards the agent's limits. Nothing else could, since an offer is on no ledger until it is accepted.
package notes

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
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
	Refused bool     `json:"refused,omitempty"` // only in a note: the acceptance of its one ticket can never be saved
}

// CommitmentOf returns what a deal commits one of its parties to.
func CommitmentOf(id deal.ID, t *deal.Terms, party string) Commitment {
	return Commitment{Deal: id, Sells: t.Seller == party, Wh: t.AmountWh, Price: new(t.Price), Start: t.Start, End: t.End, Deadline: t.Expires}
}

const suffix = ".note"

// Folder returns that of a profile's notes. Only an agent makes it, so a profile that has none keeps no notes.
func Folder(profile string) string { return filepath.Join(profile, "agent", "notes") }

// Leave durably notes a party's side of an offer. Call it before the offer leaves the process.
func Leave(profile string, o *deal.Offer, party string) error {
	return leave(profile, o, "", CommitmentOf(o.Deal, &o.Terms, party))
}

// CommandTicket begins the ticket of a command's acceptance. That counts as queued until a note says that it was refused.
const CommandTicket = "command-"

// LeaveAcceptance is Leave for an offer that the member accepts. Call refused if that acceptance can never be saved.
func LeaveAcceptance(profile string, o *deal.Offer) (refused func(), _ error) {
	c, ticket := CommitmentOf(o.Deal, &o.Terms, o.Taker()), CommandTicket+rand.Text()
	c.Tickets = []string{ticket}
	refusal := c
	refusal.Refused = true
	refused = func() { _ = leave(profile, o, "."+ticket+".refused", refusal) } // or else it counts until the offer lapses
	return refused, leave(profile, o, "."+ticket, c)
}

func leave(profile string, o *deal.Offer, part string, c Commitment) error {
	if _, err := os.Stat(Folder(profile)); o.Kind != deal.KindDeal || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	path := filepath.Join(Folder(profile), o.Deal.String()+part+suffix)
	data, err := json.Marshal(c)
	if err == nil {
		err = plain.AsFolderOwner(path, func() error { return plain.Replace(path, data) })
	}
	if err != nil {
		return fmt.Errorf("the profile's agent could not be told of the deal, so its limits would miss it: %w", err)
	}
	return nil
}

// Take gives keep each note, a refusal after its acceptance, and removes it once keep has succeeded. Calls may overlap.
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
