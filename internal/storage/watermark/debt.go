package watermark

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"tidewater.example/sealed/internal/storage/disk"
)

// A node that has lost history owes the ledger its columns, and then the spares that it kept for absent dealers. It has its blocks
// again long before those, and a restart would then hide the loss. So each debt is recorded, in a file of its own, because
// builds of version 1 must go on reading the mark. That the file exists is all that counts, so damage cannot cancel it.
const columnsSuffix, sparesSuffix = ".debt", ".debt-of-spares"

func (f *File) loadDebt() error {
	return errors.Join(f.load(&f.owesColumns, columnsSuffix), f.load(&f.owesSpares, sparesSuffix))
}

func (f *File) load(owes *atomic.Bool, suffix string) error {
	_, err := f.fs.Stat(f.path + suffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	owes.Store(true)
	return err
}

// OwesColumns reports whether the node has lost history, and has not held all its columns since.
func (f *File) OwesColumns() bool { return f.owesColumns.Load() }

// OwesSpares reports whether the node has lost history, and has not fetched its spares since.
func (f *File) OwesSpares() bool { return f.owesSpares.Load() }

// OweColumns notes that the node has lost history.
func (f *File) OweColumns() error {
	f.owesColumns.Store(true)
	return disk.Replace(f.fs, f.path+columnsSuffix, []byte("columns"))
}

// OweSpares notes that the node has lost its spares.
func (f *File) OweSpares() error {
	if f.owesSpares.Swap(true) {
		return nil
	}
	return disk.Replace(f.fs, f.path+sparesSuffix, []byte("spares"))
}

// SettleDebt notes that the node durably holds its columns again.
func (f *File) SettleDebt() error { return f.settle(&f.owesColumns, columnsSuffix) }

// SettleSpares notes that the node durably holds all the spares that it could get.
func (f *File) SettleSpares() error { return f.settle(&f.owesSpares, sparesSuffix) }

func (f *File) settle(owes *atomic.Bool, suffix string) error {
	if err := f.checkFolder(); err != nil {
		return err
	}
	defer owes.Store(false)
	return disk.Shred(f.fs, f.path+suffix)
}
