package ledger_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

type pageVectors struct {
	Genesis *genesis.Genesis `json:"genesis"`
	Ledger  digest.Hash      `json:"ledger"`
	Pages   []pageVector     `json:"pages"`
}

// A pageVector is a page that is shown to a new verifier.
type pageVector struct {
	Name    string             `json:"name"`
	Pin     *committee.Summary `json:"pin,omitempty"`
	Refusal code.Code          `json:"refusal"` // empty if the verifier takes it
	Epoch   uint64             `json:"epoch"`   // of the pin afterwards
	Page    hexBytes           `json:"page"`
}

func TestPageVectors(t *testing.T) {
	for _, vectors := range freshAndStored(t, "testdata/pages.json", makePageVectors(t)) {
		for _, c := range vectors.Pages {
			v, page := ledger.NewVerifier(vectors.Genesis), new(ledger.Page)
			v.PinTo(c.Pin)
			if err := wire.Unmarshal(c.Page, page); err != nil {
				t.Fatal(err)
			}
			_, err := v.Cross(page)
			if code.Of(err) != c.Refusal || v.Pin().Epoch != c.Epoch || (v.Supported() != nil) != (c.Refusal == code.TooOld) {
				t.Errorf("%s: %v; the pin is of epoch %d", c.Name, err, v.Pin().Epoch)
			}
		}
	}
}

func anchorPage(l *ledgertest.Ledger, epoch uint64) *ledger.Page {
	return &ledger.Page{Anchor: l.Anchor(epoch).Decree, Committee: l.Proven(epoch).Encode()}
}

func makePageVectors(t *testing.T) pageVectors {
	l := ledgertest.Old(t, 4, 2)
	second, stolenKeys := l.Proven(2), cloneKeys(l.Signers())
	for range 3 {
		l.Handover()
	}
	v := pageVectors{Genesis: l.Genesis, Ledger: l.State.Ledger}
	add := func(name string, pinned, reached uint64, refusal code.Code, p *ledger.Page) {
		c := pageVector{Name: name, Refusal: refusal, Epoch: reached, Page: wire.Marshal(p)}
		if pinned > 0 {
			c.Pin = new(l.Proven(pinned).Summary())
		}
		v.Pages = append(v.Pages, c)
	}
	refused := func(name string, pinned uint64, p *ledger.Page, change func(*ledger.Page)) {
		p = wire.Clone(p)
		change(p)
		add(name, pinned, pinned, code.BadCommittee, p)
	}
	add("seals from genesis", 0, 4, "", l.Page(0, 4))
	add("seals from a pin", 2, 5, "", l.Page(2, 5))
	add("seals that begin before the pin", 2, 4, "", l.Page(1, 4))
	add("a page that the pin has passed", 4, 4, code.StaleCommittee, l.Page(2, 4))
	add("an anchor", 0, 5, "", anchorPage(l, 5))
	add("an anchor before the pin", 5, 5, code.StaleCommittee, anchorPage(l, 3))

	seals, forged := l.Page(2, 5), l.Forge(5).Encode()
	refused("the chain key alone", 2, seals, func(p *ledger.Page) { p.Steps = nil })
	refused("a step left out", 2, seals, func(p *ledger.Page) { p.Steps = p.Steps[1:] })
	refused("a step with a false vote", 2, seals, func(p *ledger.Page) { p.Steps[0].Seal.Signatures[0][9]++ })
	refused("true seals, and a committee by the chain key", 2, seals, func(p *ledger.Page) { p.Committee = forged })

	anchor := anchorPage(l, 5)
	refused("a true anchor, and a committee by the chain key", 0, anchor, func(p *ledger.Page) { p.Committee = forged })
	refused("an anchor of one holder", 0, anchor, func(p *ledger.Page) { p.Anchor.Endorsements = p.Anchor.Endorsements[:1] })
	refused("an anchor of one holder twice", 0, anchor, func(p *ledger.Page) { p.Anchor.Endorsements[1] = p.Anchor.Endorsements[0] })
	refused("an anchor that was changed", 0, anchor, func(p *ledger.Page) { p.Anchor.Anchor.TimeMs++ })

	// A thief has the voting keys of epoch 2, and no shares of the chain key.
	handOver := func(from *ledger.ProvenCommittee, keys []*sign.PrivateKey, version uint32) (*ledger.ProvenCommittee, []*sign.PrivateKey, ledger.Steps) {
		next, nextKeys := impostors(l.Proven(from.Epoch + 1).Committee)
		next.Version = version
		proven := from.Then(closingBlock(l, from.Committee, keys, l.Closing(from.Epoch).Body.Certificate, next))
		return proven, nextKeys, ledger.Steps{{VotingKeys: from.SigningKeys(), Step: *proven.Proof.Last()}}
	}
	third, thirdKeys, toThird := handOver(second, stolenKeys, second.Version)
	fourth, _, _ := handOver(third, thirdKeys, second.Version)
	add("voting keys alone forge one epoch", 2, 3, "", &ledger.Page{Committee: third.Encode()})
	add("but not a second", 2, 2, code.BadCommittee, &ledger.Page{Steps: toThird, Committee: fourth.Encode()})
	add("nor any for a later pin", 3, 3, code.BadCommittee, &ledger.Page{Steps: toThird, Committee: fourth.Encode()})
	byAuthority := l.Decree(ledger.Decree{Act: ledger.SetAnchor, Anchor: ledger.Anchor{Committee: fourth.Summary()}})
	add("the authority alone", 0, 0, code.BadCommittee, &ledger.Page{Anchor: byAuthority.Decree, Committee: fourth.Encode()})
	_, _, toNewer := handOver(second, stolenKeys, 1<<20)
	add("a step to a later version", 2, 2, code.TooOld, &ledger.Page{Steps: toNewer, Committee: fourth.Encode()})
	return v
}

func TestALedgerTakesAnAnchorOnlyFromVersionTwo(t *testing.T) {
	l := ledgertest.AtFirstVersion(t, 4)
	if err := l.State.Try(new(l.Anchor(1)), 0); !errors.Is(err, code.BadNote) || !strings.Contains(err.Error(), "allow-version 2") {
		t.Errorf("at version 1: %v", err)
	}
	l.Add(notes(l.Decree(ledger.Decree{Act: ledger.AllowVersion, Protocol: 2})))
	l.Handover()
	l.Add(notes(l.Anchor(2)))
	if got := wire.Clone(l.State).Anchor.AnchoredEpoch(); got != 2 {
		t.Errorf("a snapshot is anchored at epoch %d", got)
	}
	ahead := l.Decree(ledger.Decree{Act: ledger.SetAnchor, Anchor: ledger.Anchor{Committee: committee.Summary{Epoch: 3}}})
	for _, note := range []ledger.Note{l.Anchor(1), l.Anchor(2), ahead} {
		if err := l.State.Try(&note, 0); !errors.Is(err, code.BadNote) {
			t.Errorf("a second anchor, of epoch %d: %v", note.Decree.AnchoredEpoch(), err)
		}
	}
}

func TestEveryByteOfAnAnchorFileMatters(t *testing.T) {
	l := ledgertest.Old(t, 4, 3)
	f := ledger.AnchorFile{Ledger: l.State.Ledger, Decree: l.Anchor(2).Decree, Lineage: ledger.Lineage{l.Named(1), l.Named(2), l.Named(3)}}
	good := f.Encode()
	if _, err := ledger.ParseAnchorFile(l.Genesis, good); err != nil {
		t.Fatal(err)
	}
	f.Lineage[0][0]++
	bad := [][]byte{f.Encode(), new(ledger.AnchorFile).Encode()}
	for i := range good {
		changed := slices.Clone(good)
		changed[i] ^= 1
		bad = append(bad, changed, good[:i])
	}
	for i, data := range bad {
		if _, err := ledger.ParseAnchorFile(l.Genesis, data); !errors.Is(err, code.BadConfig) {
			t.Fatalf("bad file %d: %v", i, err)
		}
	}
}

func TestAClosingHeaderThatFollowsAPageNeedsConfirming(t *testing.T) {
	l := ledgertest.Old(t, 4, 5)
	v := ledger.NewVerifier(l.Genesis)
	if _, err := v.Cross(l.Page(0, 3)); err != nil {
		t.Fatal(err)
	}
	for _, epoch := range []uint64{4, 5} {
		_, err := v.Advance(l.Proven(epoch).Encode())
		if saw := v.SawClosing(&l.Closing(epoch - 1).Header); err != nil || saw != (epoch == 5) {
			t.Errorf("in epoch %d, SawClosing is %t (%v)", epoch, saw, err)
		}
	}
}
