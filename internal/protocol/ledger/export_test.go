package ledger

import "tidewater.example/sealed/internal/crypto/share"

// Summarize lets a test forge a block whose header fits its body.
func (b *Block) Summarize() { b.summarize(share.KeyedForm) }
