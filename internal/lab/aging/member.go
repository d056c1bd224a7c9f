package aging

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"

	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/node/recovery"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
	"tidewater.example/sealed/internal/storage/signing"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/watermark"
)

// A member is one node's files, and its side of the handovers.
type member struct {
	config      *config.Node
	history     *store.Store
	ring        *keyring.Ring
	participant *handover.Participant

	notes            []ledger.Note // from its last step
	secrets, keyFile []byte        // the latest that it asked to have saved, or nil
	newlySeated      uint64        // the last epoch in which it took a seat here
}

// openMember also returns the ledger as the node's own disk has it.
func openMember(c *devnet.Cluster, p devnet.Process) (*member, *ledger.State, error) {
	conf, err := config.LoadNode(c.ConfigPath(p))
	if err != nil {
		return nil, nil, err
	}
	if err := os.MkdirAll(conf.Dir, 0o700); err != nil {
		return nil, nil, err
	}
	m := &member{config: conf, ring: keyring.New(keyring.On(disk.OS, conf.Dir, conf.Key))}
	m.history, err = store.OpenSized(disk.OS, filepath.Join(conf.Dir, node.HistoryDir), uint32(conf.SegmentKiB)<<10)
	if err != nil {
		return nil, nil, err
	}
	state, err := recovery.Load(m.history, c.Genesis)
	if err == nil {
		err = m.resume(ledger.Rules(c.Genesis), state.Committee.Epoch)
	}
	if err != nil {
		return nil, nil, errors.Join(err, m.close())
	}
	return m, state, nil
}

func (m *member) resume(rules handover.Rules, epoch uint64) error {
	key, _, err := keyring.ReadKeyFile(disk.OS, m.config.Key)
	if err != nil {
		return err
	}
	saved, _, err := m.ring.Load(epoch)
	if err != nil {
		return err
	}
	m.participant, err = handover.NewParticipant(rules, key, saved, rand.Reader)
	if err != nil || epoch > 0 {
		return err
	}
	founding, err := config.LoadKey(m.config.FoundingKey)
	m.participant.Found(founding)
	return err
}

// copyFrom adds the blocks up to a height that another history has. The node fetches their columns when it starts.
func (m *member) copyFrom(other *store.Store, last uint64) error {
	first := uint64(1)
	if tip := m.history.Tip(); tip != nil {
		first = tip.Header.Height + 1
	}
	for height := first; height <= last; height++ {
		b, err := other.Block(height)
		if err != nil {
			return err
		}
		for _, entry := range b.Body.Entries {
			manifest, err := other.Manifest(entry.Certificate.Batch)
			if err == nil {
				err = m.history.PutManifest(entry.Certificate.Batch, manifest)
			}
			if err != nil {
				return err
			}
		}
		if err := m.history.Append(b); err != nil {
			return err
		}
	}
	return nil
}

func (m *member) store(b *ledger.Block, snapshot []byte) error {
	if err := m.history.Append(b); err != nil || snapshot == nil {
		return err
	}
	return m.history.PutSnapshot(b.Header.Height, snapshot)
}

func (m *member) step(s *ledger.State, nowMs uint64) {
	out := m.participant.Step(s.Handover, handover.Input{NowMs: nowMs, Ready: true})
	if out.Save != nil {
		m.secrets = out.Save
	}
	if out.KeyFile != nil {
		m.keyFile = out.KeyFile
	}
	if out.NewlySeated {
		m.newlySeated = s.Committee.Epoch
	}
	m.notes = nil
	for _, note := range append(out.Notes, out.Rekey) {
		if note != nil {
			m.notes = append(m.notes, ledger.Note{Handover: note})
		}
	}
}

// save writes what a running node would have written along the way.
func (m *member) save(s *ledger.State) error {
	sitting := s.Committee
	mark, err := watermark.Open(disk.OS, m.config.Key, s.Ledger, m.config.ID, watermark.Mark{})
	if err != nil {
		return err
	}
	defer mark.Close()
	if seat, seated := sitting.SeatOf(m.config.ID); seated && m.newlySeated == sitting.Epoch {
		if err := mark.Begin(sitting.Epoch); err != nil {
			return err
		}
		if err := signing.Create(disk.OS, filepath.Join(m.config.Dir, node.EngineDir), sitting.Epoch, sitting.Seats[seat].Signing); err != nil {
			return err
		}
	}
	if m.secrets != nil {
		if err := m.ring.Save(m.secrets); err != nil {
			return err
		}
	}
	if m.keyFile == nil {
		return nil
	}
	return keyring.SaveKeyFile(disk.OS, m.config.Key, m.keyFile)
}

func (m *member) close() error { return m.history.Close() }
