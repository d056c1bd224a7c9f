// Package clone copies the files of a node that may be writing to them.
package clone

import (
	"errors"
	"io"
	"os"
)

// Whole, as a length, stands for all that a file holds by the time it is read.
const Whole = -1

// File copies the first length bytes of a file to a new, private one. It streams,
// since a whole segment in memory would count as a dealer's.
func File(from, to string, length int64) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if length == Whole {
		_, err = io.Copy(target, source)
	} else {
		_, err = io.CopyN(target, source, length)
	}
	return errors.Join(err, target.Close())
}
