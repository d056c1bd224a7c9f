package client

// The two parties can cancel a deal that nobody has accepted, and its acceptance then counts for nothing. The taker has
// either signed or accepted that cancellation. So its profile notes each one, and each that it hears of from an office.
// Only the acceptance of a noted deal asks the office first.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/storage/plain"
)

// cancellationsFolder is the folder of a profile that has an empty file for each such deal.
const cancellationsFolder = "cancellations"

// NoteCancellation records in the member's profile, if it has one, that it is about to sign or accept the cancellation of a deal,
// or has heard of one. Packages deal and office call it. A profile that cannot be written to does not stop the cancellation.
func (m *Member) NoteCancellation(deal [32]byte) {
	dir := filepath.Join(m.profile, cancellationsFolder)
	if m.profile == "" || m.mayHaveCancelled(deal) {
		return
	}
	_ = plain.AsFolderOwner(dir, func() error {
		if err := plain.MakeDir(dir); err != nil {
			return err
		}
		return plain.Create(filepath.Join(dir, digest.Hash(deal).String()), nil)
	})
}

func (m *Member) mayHaveCancelled(deal digest.Hash) bool {
	if m.profile == "" {
		return false
	}
	_, err := os.Lstat(filepath.Join(m.profile, cancellationsFolder, deal.String()))
	return !errors.Is(err, fs.ErrNotExist)
}
