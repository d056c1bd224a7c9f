package custody

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

// A node may have left a place because its disk hangs. The kernel ends no process that has a thread stuck
// there, so the node would keep its lock and its ports after SIGKILL. Such places are left to a child process.

// An erasure asks for a node's secrets of the epochs before Sitting to be erased in a place that it has left.
type erasure struct {
	Former  string
	WasKey  bool   // Former is a path of the key file, and not a data folder
	Dir     string // the present one
	Key     string // likewise
	Ledger  digest.Hash
	ID      sign.PublicKey
	Sitting uint64
}

// An erased is the outcome of an erasure.
type erased struct {
	Any     bool // a former data folder had old secrets
	Waiting bool // a twin stays until the present place has one
	Failure string
}

func (e *erasure) run(now keyring.Place) (outcome erased) {
	err := wiping(func() (err error) {
		if e.WasKey {
			outcome.Waiting, err = keyring.EraseTwinsBeside(e.Former, now, e.Ledger, e.ID, e.Sitting)
			return err
		}
		keys, _ := readTrail(filepath.Join(e.Former, PlacesName)) // a folder that names no key is left alone
		outcome.Any, err = keyring.EraseIn(e.Former, keys[0], now, e.Ledger, e.ID, e.Sitting)
		return err
	})
	if err != nil {
		outcome.Failure = err.Error()
	}
	return outcome
}

// ServeErasure is the whole work of the process that [Config.Eraser] starts, on its standard input and output.
func ServeErasure(in io.Reader, out io.Writer) error {
	var e erasure
	if err := gob.NewDecoder(in).Decode(&e); err != nil {
		return fmt.Errorf("reading a node's request: %w", err)
	}
	now := Files{FS: disk.OS, Dir: e.Dir, KeyFS: disk.OS, Key: e.Key}
	return gob.NewEncoder(out).Encode(e.run(now.place()))
}

// eraseAt erases in a child process. If none can do the work, the Keeper does, since the secrets must go all the same.
func (k *Keeper) eraseAt(former string, wasKey bool, sitting uint64) (erased, error) {
	e := &erasure{Former: former, WasKey: wasKey, Dir: k.Dir, Key: k.Key, Ledger: k.Genesis.ID(), ID: k.ID, Sitting: sitting}
	outcome, err := k.askEraser(e)
	if err != nil {
		outcome = e.run(k.place())
	}
	if outcome.Failure != "" {
		return outcome, errors.New(outcome.Failure)
	}
	return outcome, nil
}

func (k *Keeper) askEraser(e *erasure) (outcome erased, _ error) {
	if k.Eraser == nil {
		return outcome, errors.ErrUnsupported
	}
	var request bytes.Buffer
	if err := gob.NewEncoder(&request).Encode(e); err != nil {
		return outcome, err
	}
	child := k.Eraser()
	child.Stdin = &request
	answer, err := child.Output()
	if err != nil {
		return outcome, err
	}
	err = gob.NewDecoder(bytes.NewReader(answer)).Decode(&outcome)
	return outcome, err
}
