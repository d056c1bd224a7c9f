//go:build unix

package node_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/volume"
)

// rewrite changes each value of a volume's file, and gives it a table to match. It reports whether anything changed.
func rewrite(t *testing.T, path string, change func(value []byte) []byte) bool {
	data, err := os.ReadFile(path)
	ok(t, err)
	file, err := volume.Open(t.Context(), func(_ context.Context, buf []byte, at int64) error {
		copy(buf, data[at:])
		return nil
	}, int64(len(data)))
	ok(t, err)
	pages, err := file.Read(t.Context(), 0, len(data))
	ok(t, err)
	var forged bytes.Buffer
	w := volume.NewWriter(&forged)
	for _, page := range pages {
		for key, value := range page.All() {
			ok(t, w.Put(key, change(value)))
		}
	}
	_, _, err = w.Close()
	ok(t, err)
	ok(t, os.WriteFile(path, forged.Bytes(), 0o600))
	return !bytes.Equal(forged.Bytes(), data)
}

// Dealers admit a reader by its tag in the manifest. Here one host of all the archives puts a stranger's tag in.
func TestAForgedArchiveOpensNoTradeToAStranger(t *testing.T) {
	c, dir := newCluster(t, 4, 4), t.TempDir()
	_, err := archive.CreateFolder(disk.OS, dir)
	ok(t, err)
	c.archive = func(devnet.Process) archiver.Options {
		return archiver.Options{Archives: []archive.Archive{archive.NewFolder(disk.OS, dir)}, VolumeTrades: 1, HotVolumes: 1, Wait: 200 * time.Millisecond}
	}
	c.up().save(1)
	trade := c.saved[0]
	c.until(c.Nodes()[0], "had the block", func(s *remote.StatusReply) bool { return s.Height >= trade.Height })
	reply, err := c.Remote(c.Nodes()[0]).Blocks(c.ctx, remote.BlocksRequest{Position: trade.Position, Manifests: true})
	ok(t, err)
	commitment := reply.Batches[0].Manifest.At(0)
	c.age()
	c.untilDropped(trade.Position)

	league := c.gatewayInLeague()
	query := wire.Marshal(&read.Query{
		Epoch: c.Committee(c.ctx).Epoch, Height: trade.Height, Trades: []int{0}, Reader: league.nobody, Ephemeral: league.nobody, Secret: read.VaultShares,
	})
	c.stop(c.Nodes()...)
	hash, changed := digest.Sum(digest.ReaderTag, commitment.R[:], []byte{1}, league.nobody[:]), commitment
	strangers := share.Tag(hash[:])
	changed.Readers[1] = strangers
	if !changed.Admits(league.nobody) {
		t.Fatal("the forged tag would not admit the stranger")
	}
	copies, err := filepath.Glob(filepath.Join(dir, "*", "*", "*.common", "*"))
	ok(t, err)
	forged := false
	for _, path := range copies {
		forged = rewrite(t, path, func(value []byte) []byte { return bytes.ReplaceAll(value, commitment.Readers[1][:], strangers[:]) }) || forged
	}
	if !forged {
		t.Fatal("no file has the counterparty's tag")
	}
	c.start(c.Nodes()...)
	c.save(1)

	for _, p := range c.Nodes() {
		for {
			_, err := remote.Node{Network: league.links, Addr: c.Remote(p).Addr}.Read(c.ctx, query)
			if code.Of(err) != code.Unavailable || c.ctx.Err() != nil {
				t.Fatalf("%s answered, with the error %v", p.Name, err)
			}
			if strings.Contains(err.Error(), "archive") { // and not that it is still starting
				break
			}
			retry.Sleep(c.ctx, 50*time.Millisecond)
		}
	}
}
