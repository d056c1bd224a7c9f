package node

import (
	"crypto/rand"
	"time"

	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/handover"
	"tidewater.example/sealed/internal/keyring"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/wire"
)

// mendSecretsEvery is how long damage to the secrets files can go unnoticed by a
// running node, which could mend them from memory.
const mendSecretsEvery = 5 * time.Second

// loadSecrets resumes the node's part in handovers. If an epoch's secrets are beyond
// mending, the node goes on without them, and gets new ones by a refresh.
func (n *node) loadSecrets() (*handover.Participant, error) {
	n.keyring = keyring.New(n.FS, n.Dir)
	saved, lost, err := n.keyring.Load(n.now().Tip.Epoch)
	defer clear(saved)
	if err != nil {
		return nil, err
	}
	if len(lost) > 0 {
		n.Log.Error("both copies of a secrets file are damaged, so this node may have no keys until a refresh; "+
			"leave the files where they are", "files", lost)
	}
	p, err := handover.NewParticipant(ledger.Rules(n.Genesis), n.Key, saved, rand.Reader)
	if err == nil {
		p.Found(n.loadFoundingKey())
	}
	return p, err
}

// mendSecrets checks the secrets files for as long as the node runs.
func (n *node) mendSecrets() {
	for {
		mended, err := n.keyring.Mend()
		if len(mended) > 0 {
			n.Log.Warn("wrote secrets files again from a good copy", "files", mended)
		}
		n.must(err, "mending the secrets files")
		if !follow.Sleep(n.ctx, mendSecretsEvery) {
			return
		}
	}
}

// holdsForeignSecrets reports whether the node's directory has the secrets of another
// node or ledger. They tell whose the directory is when its owner file cannot.
func (n *node) holdsForeignSecrets() bool {
	data := keyring.New(n.FS, n.Dir).Peek()
	defer clear(data)
	var saved handover.Saved
	if wire.Unmarshal(data, &saved) != nil {
		return false
	}
	for _, k := range saved.Secrets {
		k.Erase()
	}
	return saved.Ledger != n.Genesis.ID() || saved.Identity != n.self
}
