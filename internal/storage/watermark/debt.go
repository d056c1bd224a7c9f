package watermark

import (
	"errors"
	"io/fs"

	"tidewater.example/sealed/internal/storage/disk"
)

// A node that has lost history owes the ledger its columns. It has its blocks again long before those, and a
// restart would then hide the loss. So the debt is recorded, in a file of its own, because builds of
// version 1 must go on reading the mark. That the file exists is all that counts, so damage cannot cancel it.
const debtSuffix = ".debt"

func (f *File) loadDebt() error {
	_, err := f.fs.Stat(f.path + debtSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	f.owes.Store(true)
	return err
}

// OwesColumns reports whether the node has lost history, and has not held all its columns since.
func (f *File) OwesColumns() bool { return f.owes.Load() }

// OweColumns notes that the node has lost history.
func (f *File) OweColumns() error {
	f.owes.Store(true)
	return disk.Replace(f.fs, f.path+debtSuffix, []byte("columns"))
}

// SettleDebt notes that the node durably holds its columns again.
func (f *File) SettleDebt() error {
	if err := f.checkFolder(); err != nil {
		return err
	}
	f.owes.Store(false)
	return disk.Shred(f.fs, f.path+debtSuffix)
}
