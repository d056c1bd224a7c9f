package watermark

import (
	"errors"

	"tidewater.example/sealed/internal/storage/disk"
)

// NoteDecrees durably raises the count of decrees in a watermark that nobody has open. It is for a node
// whose disk is full, so it writes in place, which on most file systems takes no room. It writes even
// if the count is as high already, so that its result shows whether a later call can succeed.
func NoteDecrees(fsys disk.FS, keyFile string, decrees uint64) error {
	path := keyFile + Suffix
	m, err := read(fsys, path)
	if err != nil {
		return err
	}
	m.Decrees = max(m.Decrees, decrees)
	m.serial++
	file, err := fsys.OpenReadWrite(path, disk.Category)
	if err != nil {
		return err
	}
	// Either slot may hold the only durable copy of the last signature, so the third page gets one first.
	for _, page := range []int64{slots, 0} {
		if err == nil {
			_, err = file.WriteAt(encode(&m, pageSize), page*pageSize)
		}
		if err == nil {
			err = file.SyncData()
		}
	}
	return errors.Join(err, file.Close())
}
