package client_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"maps"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// savedInEpoch3 returns a receipt whose proof has a certificate and two steps.
func savedInEpoch3(t testing.TB) (*site, *client.Receipt, []byte) {
	s := newSite(t, 4)
	s.Handover()
	s.Handover()
	r := submit(t, s.as(readtest.Author))
	data, err := json.Marshal(r)
	if err != nil {
		t.Fatal(err)
	}
	return s, r, data
}

func TestAReceiptVerifiesOffline(t *testing.T) {
	s, r, data := savedInEpoch3(t)
	var indented bytes.Buffer
	json.Indent(&indented, data, "", "  ")
	got, err := client.VerifyReceipt(s.Genesis, indented.Bytes())
	if err != nil || got.ID != r.ID || got.Position != r.Position || !got.Time.Equal(r.Time) {
		t.Fatalf("%+v, %v", got, err)
	}
	if trade, err := s.connect(t, client.Options{}).Member(readtest.Author).ReadReceipt(within(t, ample), got); err != nil || trade.ID != r.ID {
		t.Errorf("reading by it: %v", err)
	}
	if _, err := client.VerifyReceipt(readtest.New(t, 4).Genesis, data); !errors.Is(err, client.ErrBadReceipt) {
		t.Errorf("against another genesis: %v", err)
	}
}

func TestAnyTamperingFails(t *testing.T) {
	t.Parallel()
	s, r, data := savedInEpoch3(t)
	refused := func(what string, data []byte) {
		t.Helper()
		if _, err := s.ledger.VerifyReceipt(data); !errors.Is(err, client.ErrBadReceipt) {
			t.Fatalf("%s: %v", what, err)
		}
	}
	for i := range data {
		changed := bytes.Clone(data)
		changed[i] ^= 1
		refused("a changed character: "+string(changed[max(i-30, 0):i+1]), changed)
	}

	var fields map[string]any
	json.Unmarshal(data, &fields)
	with := func(name string, value any) []byte {
		changed := maps.Clone(fields)
		if changed[name] = value; value == nil {
			delete(changed, name)
		}
		data, _ := json.Marshal(changed)
		return data
	}
	if _, err := s.ledger.VerifyReceipt(with("position", r.Position)); err != nil {
		t.Fatal(err)
	}
	for name := range fields {
		refused("without "+name, with(name, nil))
	}
	for i := range r.Proof() {
		proof := bytes.Clone(r.Proof())
		proof[i] ^= 0x80
		refused("a changed byte of the proof", with("proof", base64.StdEncoding.EncodeToString(proof)))
	}
	refused("an extra field", with("amount", 1e6))
	previous, _ := s.Verifier.Committee(2)
	refused("the committee before", with("committee", wire.Marshal(previous.Voters())))
	binary, _ := r.MarshalBinary()
	if got, err := s.ledger.VerifyReceipt(binary); err != nil || got.ID != r.ID {
		t.Fatalf("in binary: %v", err)
	}
	for i := range binary {
		refused("a receipt that is cut short", binary[:i])
		changed := bytes.Clone(binary)
		changed[i] ^= 0x10
		refused("a changed byte in binary", changed)
	}
	refused("a second spelling", append(bytes.TrimSuffix(with("position", 99), []byte("}")), `,"Position":1}`...))
	refused("a field twice", append([]byte(`{"position":99,`), data[1:]...))
}

func FuzzReceipt(f *testing.F) {
	s, r, data := savedInEpoch3(f)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := s.ledger.VerifyReceipt(data); err == nil && (got.ID != r.ID || got.Position != r.Position) {
			t.Fatalf("a receipt for a trade that was never saved: %s", data)
		}
	})
}

func FuzzDraft(f *testing.F) {
	s := newSite(f, 4)
	f.Add(wire.Marshal(s.Draft(10)))
	splitter, err := s.as(readtest.Author).Splitter(within(f, ample))
	if err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if d, err := s.ledger.UnmarshalDraft(data); err == nil {
			splitter.Split(d)
		}
	})
}
