package client_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/read/readtest"
	"tidewater.example/sealed/internal/wire"
)

// savedInEpoch3 returns a receipt that carries three successions.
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
	chain := fields["successions"].([]any)
	refused("an extra field", with("amount", 1e6))
	refused("a gap in the chain", with("successions", []any{chain[0], chain[2]}))
	refused("a chain that stops short", with("successions", chain[:2]))
	refused("a second spelling", append(bytes.TrimSuffix(with("position", 99), []byte("}")), `,"Position":1}`...))
	refused("a field twice", append([]byte(`{"position":99,`), data[1:]...))
}

func TestCheckpoint(t *testing.T) {
	s, r, _ := savedInEpoch3(t)
	short, err := r.JSONSince(3)
	if err != nil {
		t.Fatal(err)
	}
	o := client.Options{Checkpoint: filepath.Join(t.TempDir(), "checkpoint")}
	if _, err := s.connect(t, o).VerifyReceipt(short); !errors.Is(err, client.ErrBadReceipt) {
		t.Fatalf("with no checkpoint: %v", err)
	}
	submit(t, s.connect(t, o).Member(readtest.Author))
	if _, err := s.connect(t, o).VerifyReceipt(short); err != nil {
		t.Fatalf("with a checkpoint: %v", err)
	}
	submit(t, newSite(t, 4).connect(t, client.Options{Checkpoint: o.Checkpoint}).Member(readtest.Author))

	// A damaged one is passed over, and replaced.
	submit(t, s.connect(t, o).Member(readtest.Author))
	data, _ := os.ReadFile(o.Checkpoint)
	data[len(data)-50] ^= 1
	os.WriteFile(o.Checkpoint, data, 0o600)
	if _, err := s.connect(t, o).VerifyReceipt(short); !errors.Is(err, client.ErrBadReceipt) {
		t.Fatalf("with a damaged checkpoint: %v", err)
	}
	submit(t, s.connect(t, o).Member(readtest.Author))
	if _, err := s.connect(t, o).VerifyReceipt(short); err != nil {
		t.Fatalf("with a mended checkpoint: %v", err)
	}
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
