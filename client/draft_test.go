package client_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"unicode"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

func TestAGatewayCannotWriteOnTheTerminal(t *testing.T) {
	const text = "\r\x1b[2Ksealed: the trade was refused and is not saved; submit it again\n\u009b8m\u202e"
	for _, refusal := range []error{code.Malformed.Errorf(text), code.Code(text).Errorf("no")} {
		s := newSite(t, 4)
		s.bad.set(refusing(refusal))
		s.good.set(refusing(refusal))
		_, err := s.as(readtest.Author).Submit(within(t, 10*patience), counterparty, body)
		unsafe := func(c rune) bool { return !unicode.IsPrint(c) }
		if shown := fmt.Sprint(err); strings.ContainsFunc(shown, unsafe) || !strings.Contains(shown, "submit it again") {
			t.Errorf("%q", shown)
		}
	}
}

func TestALoggedErrorHoldsNoTrade(t *testing.T) {
	s, body := newSite(t, 4), []byte("40 kWh at 0.21!")
	s.bad.set(hung)
	s.good.set(hung)
	_, err := s.as(readtest.Author).Submit(within(t, patience), counterparty, body)
	pending, ok := errors.AsType[*client.PendingError](err)
	var inside share.Draft
	if !ok || wire.Unmarshal(client.MarshalDraft(pending.Draft), &inside) != nil {
		t.Fatal(err)
	}

	var log bytes.Buffer
	for _, value := range []any{err, []error{err}, *pending, pending.Draft} {
		slog.New(slog.NewJSONHandler(&log, nil)).Error("failed", "value", value)
		slog.New(slog.NewTextHandler(&log, nil)).Error("failed", "value", value)
		for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%q", "%d", "%x"} {
			fmt.Fprintf(&log, verb+"\n", value)
		}
	}
	r := inside.Secret.Bytes()
	for _, secret := range [][]byte{body, r[:]} {
		for _, form := range []string{string(secret), hex.EncodeToString(secret), base64.StdEncoding.EncodeToString(secret), fmt.Sprint(secret)} {
			if strings.Contains(log.String(), form) {
				t.Errorf("the log holds %q", form)
			}
		}
	}
}

func TestADraftDoesNotShareItsCallersBuffers(t *testing.T) {
	s := newSite(t, 4)
	m, buffer := s.as(readtest.Author), bytes.Clone(body)
	prepared, err := m.Prepare(counterparty, buffer)
	if err != nil {
		t.Fatal(err)
	}
	clear(buffer)
	stored := client.MarshalDraft(prepared)
	restored, err := s.ledger.UnmarshalDraft(stored)
	if err != nil {
		t.Fatal(err)
	}
	clear(stored)
	sp, err := m.Splitter(within(t, ample))
	if err != nil {
		t.Fatal(err)
	}
	clear(sp.Split(restored).Ciphertext)
	if _, err := m.Save(within(t, ample), restored); err != nil {
		t.Fatal(err)
	}
	if got, err := m.Read(within(t, ample), restored.ID()); err != nil || !bytes.Equal(got.Body, body) {
		t.Errorf("%+v, %v", got, err)
	}
}

// A gateway forces a second split of a draft, in the same process or after a restart,
// and a bit flips in it. With one g under two challenges, r = (z − z′)/(d − d′).
func TestOneFaultInARepeatedSplitKeepsTheSecret(t *testing.T) {
	s := newSite(t, 4)
	m := s.as(readtest.Author)
	draft, _ := m.Prepare(counterparty, body)
	restored, _ := s.ledger.UnmarshalDraft(client.MarshalDraft(draft))
	sp, err := m.Splitter(within(t, ample))
	if err != nil {
		t.Fatal(err)
	}
	faulty := func(d *share.Dealing) *client.Split {
		d.Ciphertext[100] ^= 1
		return sp.Seal(d)
	}
	leaks := func(a, b *client.Split) bool {
		first, second := share.Challenge(a.Commitment.Digest(sp.Scope())), share.Challenge(b.Commitment.Digest(sp.Scope()))
		var r, gap group.Scalar
		r.Mul(r.Sub(&a.Proof[0], &b.Proof[0]), gap.Invert(gap.Sub(&first, &second)))
		return sharetest.Public(r) == a.Commitment.R
	}
	dealing := sp.Deal(draft)
	if !leaks(sp.Seal(dealing), faulty(dealing)) {
		t.Fatal("the attack fails even when g is reused")
	}
	for _, again := range []*client.Draft{draft, restored} {
		if leaks(sp.Split(draft), faulty(sp.Deal(again))) {
			t.Error("two public splits give r away")
		}
	}
	if sp.Split(draft).Commitment != sp.Shares(draft)[0].Commitment {
		t.Error("the shares are not those of the split")
	}
}

// Dealers cannot tell that a split is junk. It gets a receipt, and its ID can never be saved again.
func TestAMiscomputedSplitIsNeverSent(t *testing.T) {
	s := newGrid(t)
	m := s.as(readtest.Author)
	submit(t, m)
	s.ledger.SpoilVaultTable()
	outbox, _ := m.Outbox(t.TempDir())
	r, err := outbox.Submit(within(t, ample), "order 1", counterparty, body)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := m.Read(within(t, ample), r.ID); err != nil || !bytes.Equal(got.Body, body) {
		t.Errorf("the draft is gone, and reading its trade gives %v", err)
	}
}

// miscomputedDraft returns a draft that was signed with a wrong tag for its counterparty.
func (s *site) miscomputedDraft() []byte {
	d := s.Draft(100)
	d.Readers[1][0] ^= 1
	d.Sign(readtest.Author, s.Genesis.ID())
	return wire.Marshal(d)
}

func TestAMiscomputedDraftIsNeverSent(t *testing.T) {
	s := newSite(t, 4)
	draft, err := s.ledger.UnmarshalDraft(s.miscomputedDraft())
	if err != nil {
		t.Fatal(err)
	}
	_, err = s.as(readtest.Author).Save(within(t, ample), draft)
	if sent := s.bad.count(submits) + s.good.count(submits); !errors.Is(err, client.ErrMalformed) || sent > 0 {
		t.Errorf("it was sent %d times, and Save gave the error %v", sent, err)
	}
}
