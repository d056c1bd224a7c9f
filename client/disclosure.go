package client

import (
	"context"
	"encoding/json"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/strictjson"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
)

// ErrBadDisclosure says that a disclosure does not prove a trade.
const ErrBadDisclosure = code.BadDisclosure

// disclosureFile is a disclosure as JSON. It has no field for people besides the receipt's, so it can show nothing unproven.
type disclosureFile struct {
	Version    int             `json:"disclosure"`
	Receipt    json.RawMessage `json:"receipt"`
	Committee  []byte          `json:"committee"` // the receipt's, whole, for its vault key
	Secret     group.Scalar    `json:"secret"`    // u, or r in the first form
	Ciphertext []byte          `json:"ciphertext"`
}

const disclosureVersion = 1

// Prove rebuilds a trade as Read does, and returns its disclosure as JSON. With genesis alone, anyone can
// learn from that what the trade said, which key signed it and to whom. It opens no other trade.
func (m *Member) Prove(ctx context.Context, id ID) ([]byte, error) {
	receipt, result, err := m.lookUpAndRead(ctx, id)
	if err != nil {
		return nil, err
	}
	f := disclosureFile{Version: disclosureVersion, Secret: result.Trade.Secret, Ciphertext: result.Ciphertext}
	f.Committee = wire.Marshal(receipt.voters.(*ledger.ProvenCommittee).Committee) // as Lookup leaves it
	f.Receipt, err = receipt.MarshalJSON()
	if err != nil {
		return nil, err
	}
	return json.Marshal(&f)
}

// IsDisclosure reports whether data claims to be a disclosure, and not a receipt.
func IsDisclosure(data []byte) bool { return len(fieldsOf(text.Decode(data))["disclosure"]) > 0 }

// VerifyDisclosure checks what Prove returned, with no network. It judges the trade by the rule of every reader, so a
// receipt proves one body, and only if settlement gets that body. It fails with ErrBadDisclosure, or as VerifyReceipt does.
func VerifyDisclosure(g *Genesis, data []byte) (*Trade, *Receipt, error) {
	var f disclosureFile
	if err := strictjson.Unmarshal(data, &f); err != nil {
		return nil, nil, code.BadDisclosure.Errorf("not in the form of a disclosure (%v); get the original", err)
	}
	if f.Version != disclosureVersion {
		return nil, nil, code.BadDisclosure.Errorf("its version is %d, but this build reads %d", f.Version, disclosureVersion)
	}
	v := ledger.NewVerifier(g)
	receipt, err := verifyReceipt(v, f.Receipt)
	if err != nil {
		return nil, nil, err
	}

	// Under a vault key of its own choice, an author could prove a body that no reader can open.
	var c committee.Committee
	if wire.Unmarshal(f.Committee, &c) != nil || len(c.Vault) == 0 || c.Hash() != receipt.voters.Voters().Proof.Last().Header.Next {
		return nil, nil, code.BadDisclosure.Errorf("its committee is not the one that signed its receipt")
	}
	opener, err := share.NewOpener(c.Vault[0], c.AuditKey())
	if err != nil {
		return nil, nil, code.BadDisclosure.Errorf("%v", err)
	}
	result := read.Result{Position: receipt.Position, Commitment: receipt.verified.Commitment}
	result.Trade, err = opener.BySecret(v.Scope(receipt.verified.Batch.Epoch), &result.Commitment, &f.Secret, f.Ciphertext)
	if err != nil {
		return nil, nil, code.BadDisclosure.Errorf("its secret and ciphertext do not open trade %v (%v)", receipt.ID, err)
	}
	return newTrade(&result, &receipt.verified.Header), receipt, nil
}
