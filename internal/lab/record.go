package lab

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/meter"
)

const recordFormat = "sealed-lab record 6"

// A Record is what one part of an experiment saw.
type Record struct {
	Start   time.Time        // of the load
	History *history.History // nil if it only measured
	Usage   *meter.Usage     // nil if it only applied faults
	Faults  []history.Fault  // as they befell its machine
}

// Write writes r for ReadRecord.
func (r *Record) Write(w io.Writer) error {
	out := gob.NewEncoder(w)
	return errors.Join(out.Encode(recordFormat), out.Encode(r))
}

// ReadRecord reads a file that a part of an experiment wrote.
func ReadRecord(path string) (*Record, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, code.BadConfig.Errorf("%v", err)
	}
	defer f.Close()
	r, whole := decodeRecord(bufio.NewReader(f))
	if !whole {
		return nil, code.BadConfig.Errorf("%s is not a whole record of this version; copy it again", path)
	}
	return r, nil
}

func decodeRecord(from io.Reader) (r *Record, whole bool) {
	in, format, r := gob.NewDecoder(from), "", new(Record)
	return r, in.Decode(&format) == nil && format == recordFormat && in.Decode(r) == nil
}

// ReadIDs reads a file of trades' IDs, as `sealed` prints them.
func ReadIDs(path string) ([]history.ID, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, code.BadConfig.Errorf("%v", err)
	}
	var ids []history.ID
	for field := range bytes.FieldsSeq(text) {
		var id share.ID
		if err := id.UnmarshalText(field); err != nil {
			return nil, code.BadConfig.Errorf("%s: %q is not a trade's ID", path, field)
		}
		ids = append(ids, id)
	}
	return ids, nil
}
