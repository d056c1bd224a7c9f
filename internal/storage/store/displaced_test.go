package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// These tests use the real disk, since the one in memory has no inodes.

func replaceByCopy(path string) error {
	if err := os.Rename(path, path+".old"); err != nil {
		return err
	}
	if data, err := os.ReadFile(path + ".old"); err == nil {
		return os.WriteFile(path, data, 0o600)
	}
	return os.CopyFS(path, os.DirFS(path+".old"))
}

// displacements are what can befall an open file.
var displacements = map[string]func(file string) error{
	"removed":         os.Remove,
	"replaced":        replaceByCopy,
	"emptied":         func(file string) error { return os.Truncate(file, 0) },
	"folder removed":  func(file string) error { return os.RemoveAll(filepath.Dir(file)) },
	"folder moved":    func(file string) error { return os.Rename(filepath.Dir(file), filepath.Dir(file)+".old") },
	"folder replaced": func(file string) error { return replaceByCopy(filepath.Dir(file)) },
}

func startInFolder(t *testing.T, dir string) *Store {
	t.Helper()
	s, err := open(disk.OS, dir, oneFileARun)
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func wantDisplaced(t *testing.T, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "while in use") {
		t.Errorf("the file's loss was reported as: %v", err)
	}
}

func TestNothingIsReportedDurableInAFileThatLostItsName(t *testing.T) {
	t.Parallel()
	const first = "00000001.seg"
	for name, displace := range displacements {
		t.Run("history "+name, func(t *testing.T) {
			t.Parallel()
			dir, h := t.TempDir(), columnsAlone(21)
			s := startInFolder(t, dir)
			(&history{steps: h.steps[:20]}).play(t, s)
			s.checkpoints.running.Wait()
			must(t, errors.Join(s.Sync(), s.index.flush(), displace(filepath.Join(dir, "log", first))))
			wantDisplaced(t, errors.Join(h.steps[20].do(s), s.Sync()))
			s.Close()
			h.claimsNothingLost(t, startInFolder(t, dir), "at the next start")
		})
		t.Run("idle "+name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			s := startInFolder(t, dir)
			columnsAlone(1).play(t, s)
			must(t, errors.Join(s.Sync(), s.Tidy(), displace(filepath.Join(dir, "log", first))))
			wantDisplaced(t, s.Tidy())
			wantDisplaced(t, s.Err())
		})
		t.Run("pending "+name, func(t *testing.T) {
			t.Parallel()
			dir, m := t.TempDir(), newRandom(1).manifest(4, 1, share.Class(0), func() uint32 { return 0 })
			s := startInFolder(t, dir)
			must(t, errors.Join(s.PutPending(batchNumber(1), m, nil), s.Sync(), displace(filepath.Join(dir, "pending", first))))
			// A batch that is delivered again appends nothing.
			wantDisplaced(t, errors.Join(s.PutPending(batchNumber(1), m, nil), s.Sync()))
		})
		t.Run("key shares "+name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			k, err := OpenKeyShares(disk.OS, dir, 1, epochKey)
			must(t, err)
			defer k.Close()
			must(t, errors.Join(k.Put(batchNumber(1), nil, sharesOf(1)), displace(filepath.Join(dir, "epoch-1", first))))
			wantDisplaced(t, k.Put(batchNumber(2), nil, sharesOf(2)))
		})
	}
}

// Until its first record, a run has no segment open.
func TestAStoreWhoseFolderIsReplacedBeforeItsFirstRecordStops(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "store")
	s := startInFolder(t, dir)
	must(t, replaceByCopy(dir))
	wantDisplaced(t, columnsAlone(1).steps[0].do(s))
}

func TestAnIndexWhoseManifestLostItsNameReportsNoFlush(t *testing.T) {
	t.Parallel()
	dir, h := t.TempDir(), columnsAlone(3)
	s := startInFolder(t, dir)
	h.play(t, s)
	files, err := filepath.Glob(filepath.Join(dir, "index", "MANIFEST-*"))
	must(t, errors.Join(err, s.Sync()))
	for _, file := range files {
		must(t, errors.Join(replaceByCopy(file), os.Remove(file+".old")))
	}
	wantDisplaced(t, s.index.flush())
	s.Close()
	must(t, h.check(startInFolder(t, dir), len(h.steps)))
}

func TestAFinishedFileThatIsRemovedInUseIsNoticedWithNoReader(t *testing.T) {
	t.Parallel()
	h, mem := columnsAlone(60), disktest.NewMem()
	s := openTiny(t, mem)
	h.play(t, s)
	must(t, mem.Remove(logFile(2)))
	h.claimsNothingLost(t, retried(t, s), "a finished file was removed")
}

func TestAFinishedFileThatIsCutInUseIsNoticedWithNoReader(t *testing.T) {
	t.Parallel()
	for _, seenWhole := range []bool{false, true} {
		h, mem := columnsAlone(60), disktest.NewMem()
		s := openTiny(t, mem)
		if h.play(t, s); seenWhole {
			retried(t, s)
		}
		alter(t, mem, logFile(2), func(data []byte) []byte { return data[:len(data)/2] })
		h.claimsNothingLost(t, retried(t, s), "a finished file was cut")
	}
}
