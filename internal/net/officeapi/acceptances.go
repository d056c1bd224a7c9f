package officeapi

import (
	"time"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/fate"
)

// A DealTrade is the office's word that a trade has accepted or ended a deal.
type DealTrade struct {
	Deal     digest.Hash `json:"deal"`
	Position uint64      `json:"position"`
	ID       share.ID    `json:"id,omitzero"` // left out for a void that went to the other party
	Time     time.Time   `json:"time"`
	EndedBy  uint64      `json:"ended_by,omitzero"` // of an acceptance
}

// MaxLosses bounds the Losses of an answer. An office that has more joins the earliest.
const MaxLosses = 256

// Acceptances ends an answer of AcceptancesPath, whose items are each deal's first acceptance.
type Acceptances struct {
	Endings []DealTrade `json:"endings,omitempty"` // also of deals that nobody has accepted
	Losses  []fate.Loss `json:"losses"`            // nil from an office of release 0.4.0, which does not say what it lacks
}
