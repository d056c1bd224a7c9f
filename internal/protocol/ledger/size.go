package ledger

import "tidewater.example/sealed/internal/crypto/share"

// CommitmentBytes bounds the size of the commitments in the manifests of the block's entries.
func (b *Block) CommitmentBytes() (bytes int) {
	for i := range b.Body.Entries {
		bytes += b.Body.Entries[i].Certificate.Count * share.MaxCommitmentSize
	}
	return bytes
}
