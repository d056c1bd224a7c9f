package audit

import (
	"crypto/rand"
	"encoding/binary"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/crypto/share"
)

// BenchmarkIDs looks up and adds IDs as they are born at the grid's peak. Run one
// half at a time, since the peak of memory is the process's.
func BenchmarkIDs(b *testing.B) {
	run := func(b *testing.B, saved func([]share.ID, []bool) error, add func([]share.ID) error) {
		list, found := make([]share.ID, 1000), make([]bool, 1000)
		for done := 0; done < b.N; done += len(list) {
			for i := range list {
				binary.BigEndian.PutUint32(list[i][:], uint32(done/160_000))
				rand.Read(list[i][4:])
			}
			if saved(list, found) != nil || add(list) != nil {
				b.Fatal("the index failed")
			}
		}
		var usage syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		b.ReportMetric(float64(usage.Maxrss)/1024, "peak-MB")
	}
	b.Run("disk", func(b *testing.B) {
		seen, err := openIDs(b.TempDir())
		if err != nil {
			b.Fatal(err)
		}
		defer seen.close()
		run(b, seen.Saved, seen.add)
	})
	b.Run("map", func(b *testing.B) {
		seen := make(map[share.ID]bool)
		run(b, func(list []share.ID, found []bool) error {
			for i, id := range list {
				found[i] = seen[id]
			}
			return nil
		}, func(list []share.ID) error {
			for _, id := range list {
				seen[id] = true
			}
			return nil
		})
	})
}
