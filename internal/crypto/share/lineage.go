package share

import (
	"bytes"

	"tidewater.example/sealed/internal/crypto/digest"
)

// A Lineage names an outbox together with its copies and backups. Two outboxes give equal
// orders one ID, so only the lineage in a saved trade's nonce says which of them sent it.
type Lineage [8]byte

// Such a nonce begins as any other, which keeps apart the few splits that share a key. Its next two
// bytes show the author that it carries a lineage, and its last three show which. To others it is all random.
const (
	nonceFreshEnd  = 7
	nonceAuthorEnd = 9
)

// A Sender is one outbox of a member.
type Sender struct {
	Keys    *Keys
	Lineage Lineage
}

// SentBy returns a copy of the draft whose ciphertext names its sender.
func (d *Draft) SentBy(s Sender) *Draft {
	named := *d
	named.sender = &s
	return &named
}

func (s Sender) name(nonce []byte) {
	ofAuthor := digest.Sum(digest.TradeSender, s.Keys.seed[:], nonce[:nonceFreshEnd])
	ofLineage := digest.Sum(digest.TradeSender, s.Keys.seed[:], nonce[:nonceFreshEnd], s.Lineage[:])
	copy(nonce[nonceFreshEnd:nonceAuthorEnd], ofAuthor[:])
	copy(nonce[nonceAuthorEnd:], ofLineage[:])
}

// Disowns reports whether a trade's ciphertext names another outbox with the same keys. One that names none may be this one's.
func (s Sender) Disowns(ciphertext []byte) bool {
	own := bytes.Clone(ciphertext[:nonceSize])
	s.name(own)
	return bytes.HasPrefix(ciphertext, own[:nonceAuthorEnd]) && !bytes.HasPrefix(ciphertext, own)
}
