package watermark

import (
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/disk"
)

// Peek returns the mark beside a key file, and the block that [File.Tip] would. It changes nothing.
// ours is false if the mark cannot be read, or is another node's.
func Peek(fsys disk.FS, keyFile string, ledger digest.Hash, node sign.PublicKey) (m Mark, tip []byte, ours bool) {
	f := &File{fs: fsys, path: keyFile + Suffix}
	m, err := read(fsys, f.path)
	if err != nil || m.owner != ownerOf(digest.FencedWatermark, ledger, node) {
		return Mark{}, nil, false
	}
	return m, f.blockFile("tip").read(), true
}
