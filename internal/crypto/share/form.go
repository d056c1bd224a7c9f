package share

import (
	"fmt"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
)

// A Form is a layout of trades. The version of the protocol in an epoch decides
// which one that epoch takes, and all that was saved in either stays readable.
type Form uint8

const (
	// FirstForm is that of versions 1 and 2. Its ID is a hash of R, and r opens the trade.
	FirstForm Form = iota
	// KeyedForm is that of version 4. Its ID is a one-time key that comes from the author's key for the
	// order, its secret is wrapped for each of three readers, and each split names a roster.
	KeyedForm
)

// What a plaintext adds to the body, and what encryption adds to that.
const (
	nonceSize = 12
	tagSize   = 16

	firstEnvelope = 32 + 32 + 64 + 64 + 4 // r, the author's signing key, an address, the signature and the length
	keyedEnvelope = 16 + 64 + 64 + 64 + 4 // κ, two addresses, the signature and the length
	keyedHead     = nonceSize + 32 + wraps*32

	maxOverhead = keyedHead + keyedEnvelope + tagSize
)

// head is the size of what precedes the encrypted plaintext in a ciphertext.
func (f Form) head() int {
	if f == FirstForm {
		return nonceSize
	}
	return keyedHead
}

func (f Form) envelope() int {
	if f == FirstForm {
		return firstEnvelope
	}
	return keyedEnvelope
}

// CommitmentSize is the size of an encoded commitment.
func (f Form) CommitmentSize() int {
	if f == FirstForm {
		return MaxCommitmentSize - len(Serial{})
	}
	return MaxCommitmentSize
}

// PieceSize is the size of one seat's part of a ciphertext, a multiple of 8. The class must be Valid.
func (f Form) PieceSize(class Class, n quorum.Size) int {
	step := 8 * n.Threshold()
	return (class.Capacity() + f.head() + f.envelope() + tagSize + step - 1) / step * 8
}

// codeAsVersion codes the form as the format number that begins a draft, a split and a share.
func (f *Form) codeAsVersion(c *wire.Codec) {
	number := uint8(*f) + 1
	c.U8(&number)
	if number != 1 && number != 2 {
		c.Fail("format version %d, but this build reads versions 1 and 2", number)
	} else if c.Decoding() {
		*f = Form(number - 1)
	}
}

func (f Form) String() string {
	if f == FirstForm {
		return "first"
	}
	return "keyed"
}

func (f Form) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

func (f *Form) UnmarshalText(text []byte) error {
	for _, form := range []Form{FirstForm, KeyedForm} {
		if string(text) == form.String() {
			*f = form
			return nil
		}
	}
	return fmt.Errorf("the form of a trade is first or keyed, not %q", text)
}
