package custody

import (
	"bytes"
	"crypto/rand"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/keyring"
)

// A bystander is a host and a network that only hears what the keeper posts.
type bystander struct {
	Host
	peer.Network
	posted func()
}

func (bystander) Seat(*ledger.State, *handover.Keys) error { return nil }
func (bystander) Stepped() error                           { return nil }
func (bystander) Show(sign.PublicKey, ...*sign.PrivateKey) {}
func (b bystander) Post(*ledger.Note)                      { b.posted() }

// Each operation on the disk fails in turn. Whenever the key file has the rekey, the secrets
// that it offers are durable, and whenever the note is sent, so are the key file and the spare.
func TestARekeyIsDurableBeforeItIsSent(t *testing.T) {
	s := ledgertest.New(t, 4).State
	file := ratchet.First(sign.NewKey())
	file.Rekey(s.Ledger, 1, nil, rand.Reader)
	secrets := &handover.Saved{Secrets: []*handover.Secrets{{Epoch: 2}}}
	for failAt, done := int32(1), false; !done; failAt++ {
		mem, sent := disktest.NewMem(), false
		var operations atomic.Int32 // the twins of a secrets file are written at once
		durable := func() (key, saved bool) {
			after := mem.Crash()
			found, _, err := keyring.ReadKeyFile(after, "/keys/key")
			data, _, _ := ringOn(after).Load(1)
			return err == nil && bytes.Equal(found.Marshal(), file.Marshal()), bytes.Equal(data, secrets.Marshal())
		}
		fsys := disktest.Intercept(mem, func(_, _ string, do func() error) error {
			if operations.Add(1) == failAt {
				return syscall.EIO
			}
			return do()
		})
		host := bystander{posted: func() {
			sent = true
			if spare, err := disk.Read(mem.Crash(), "/data/spare"); err != nil || string(spare) != "spare" {
				t.Fatalf("the note was sent before the spare was durable: %v", err)
			}
			if key, saved := durable(); !key || !saved {
				t.Fatalf("the note was sent first (key file durable: %v, secrets: %v)", key, saved)
			}
		}}
		participant, err := handover.NewParticipant(handover.Rules{}, file, nil, rand.Reader)
		if err := errors.Join(err, disk.MakeDir(mem, "/data"), disk.MakeDir(mem, "/keys")); err != nil {
			t.Fatal(err)
		}
		k := &Keeper{
			Config: Config{ID: s.Committee.Seats[0].Key, Files: Files{FS: fsys, Dir: "/data", KeyFS: fsys, Key: "/keys/key"}, Network: host},
			ring:   ringOn(fsys), participant: participant,
		}
		err = k.act(host, s, handover.Output{Save: secrets.Marshal(), KeyFile: file.Marshal(), Spare: []byte("spare"), Rekey: []byte("note"), RekeyTo: 1})
		done = operations.Load() < failAt
		if key, saved := durable(); key && !saved || sent != (err == nil) || done && !sent {
			t.Fatalf("operation %d failed: key file durable: %v, secrets: %v, sent: %v, error: %v", failAt, key, saved, sent, err)
		}
	}
}

func (bystander) Sitting() uint64 { return 0 }
