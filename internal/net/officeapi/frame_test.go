package officeapi

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"reflect"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/ledger"
)

func TestAFrameIsReadOnlyWholeAndInItsOwnDirection(t *testing.T) {
	type reader func(io.Reader) (Message, error)
	check := func(m Message, right, wrong reader) {
		frame := AppendFrame([]byte("before"), m)[len("before"):]
		if got, err := right(bytes.NewReader(frame)); err != nil || !bytes.Equal(AppendFrame(nil, got), frame) || reflect.TypeOf(got) != reflect.TypeOf(m) {
			t.Errorf("%T was read as %+v, %v", m, got, err)
		}
		if _, err := wrong(bytes.NewReader(frame)); !errors.Is(err, code.Malformed) {
			t.Errorf("%T in the wrong direction gave %v", m, err)
		}
		if _, err := right(bytes.NewReader(frame[:len(frame)-1])); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("%T without its last byte gave %v", m, err)
		}
	}
	for _, m := range []Message{&Watch{After: 7, Epoch: 2, Unproved: true}, &Ping{1, 2}} {
		check(m, ReadFromMember, ReadFromOffice)
	}
	for _, m := range []Message{
		&Pong{Position: 3}, &Record{Position: 4, Proof: make([]byte, MaxProofPart)}, &Block{[]byte{1}}, &Batch{[]byte{2}},
		&Amended{Record{EndedBy: 5}}, &Step{[]byte{3}}, &Committee{make([]byte, ledger.MaxProvenCommittee)}, &Refusal{Reason: code.ExpiredCursor},
	} {
		check(m, ReadFromOffice, ReadFromMember)
	}
}

func TestAPingKeepsItsBytes(t *testing.T) {
	if got := hex.EncodeToString(AppendFrame(nil, &Ping{1, 2})); got != "020000001000000000000000010000000000000002" {
		t.Error(got)
	}
}
