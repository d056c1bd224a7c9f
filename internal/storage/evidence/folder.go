package evidence

import (
	"encoding/hex"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/disk"
)

const suffix = ".proof"

// A Folder keeps the first proof against each node, so nothing that a liar does makes
// it hold more than one small file for each node that the ledger has listed. Only an
// operator removes a proof. A Folder is safe for concurrent use.
type Folder struct {
	FS  disk.FS
	Dir string

	writing sync.Mutex
	unkept  atomic.Int64 // proofs that the disk would not take
}

// Keep durably stores a proof against the node with this identity, unless an intact
// one is there already. It returns the path of that node's file.
func (f *Folder) Keep(accused sign.PublicKey, proof *DoubleVote) (path string, err error) {
	f.writing.Lock()
	defer f.writing.Unlock()
	path = f.FS.PathJoin(f.Dir, hex.EncodeToString(accused[:])+suffix)
	if _, err = Read(f.FS, path); err == nil {
		err = disk.SyncDir(f.FS, f.Dir) // whoever wrote it may have been killed before this step
	} else if err = disk.MakeDir(f.FS, f.Dir); err == nil {
		err = disk.Replace(f.FS, path, wire.Marshal(proof))
	}
	if err != nil {
		f.unkept.Add(1)
	}
	return path, err
}

// Len returns the number of proofs in the folder. It also counts those that Keep failed
// to store, so that a bad disk does not hide a double vote from whoever watches this number.
func (f *Folder) Len() int {
	n := int(f.unkept.Load())
	names, _ := f.FS.List(f.Dir)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			n++
		}
	}
	return n
}

// maxProof is far over the size of any proof.
const maxProof = 1 << 20

// Read returns the proof in a file, which the caller has yet to verify.
func Read(fsys disk.FS, path string) (*DoubleVote, error) {
	if info, err := fsys.Stat(path); err == nil && (info.Size() > maxProof || !info.Mode().IsRegular()) {
		return nil, code.TooLarge.Errorf("%s is not a plain file of at most %d bytes, as a proof of a double vote is", path, maxProof)
	}
	data, err := disk.Read(fsys, path)
	if err != nil {
		return nil, fmt.Errorf("reading a proof: %w", err)
	}
	proof := new(DoubleVote)
	if err := wire.Unmarshal(data, proof); err != nil {
		return nil, code.Malformed.Errorf("%s is not a proof of a double vote: %v", path, err)
	}
	return proof, nil
}
