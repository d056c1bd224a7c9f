package keyring

import (
	"errors"
	"testing"

	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// The node starts on an old data folder. Only then is the key's volume mounted, with the twin of the share of epoch 2.
func TestATwinThatCameAfterTheStartGoesOnlyWithItsEpoch(t *testing.T) {
	for name, old := range map[string][]byte{"of the epoch before": saved(1, "", 1), "with an offer that lapsed": saved(2, "", 1, 2)} {
		mem := disktest.NewMem()
		must(t, errors.Join(disk.MakeDir(mem, "/n"), disk.MakeDir(mem, "/volume")))
		must(t, errors.Join(ringIn(mem, "/n").Save(old), ringIn(mem, "/volume").Save(saved(9, "", 2))))
		twin, away := TwinPath("/n/key", 2), TwinPath("/volume/key", 2)
		want, err := disk.Read(mem, away)
		must(t, errors.Join(err, mem.RemoveAll(twin)))
		r := ringIn(mem, "/n")
		_, _, err = r.Load(1)
		must(t, errors.Join(err, mem.Rename(away, twin)))

		_, err = r.Mend()
		if got, _ := disk.Read(mem, twin); err != nil || string(got) != string(want) {
			t.Errorf("a folder %s: mending has replaced the twin (%v)", name, err)
		}
		must(t, r.Save(saved(10, "")))
		if got, _ := disk.Read(mem, twin); string(got) != string(want) || len(holding(mem, 2)) != 1 {
			t.Errorf("a folder %s: epoch 2 is in %v, want the twin alone", name, holding(mem, 2))
		}
		if must(t, r.Retire(3)); len(holding(mem, 2)) > 0 {
			t.Errorf("a folder %s: the twin outlasts its epoch", name)
		}
	}
}

// The data folder is old, with an offer that lapsed, and the error may pass.
func TestATwinThatWasNeverReadOutlastsALapsedOffer(t *testing.T) {
	mem := newDisk(t, saved(9, "", 2))
	want, err := disk.Read(mem, TwinPath("/n/key", 2))
	must(t, errors.Join(err, disk.Replace(mem, "/n/secrets-2", saved(2, "", 2))))
	r := ringIn(unreadable{mem, namesOf(2)[1:]}, "/n")
	_, _, err = r.Load(1)
	must(t, err)
	_, err = r.Mend()
	must(t, errors.Join(err, r.Save(saved(10, "")), ringIn(unreadable{mem, namesOf(2)[1:]}, "/n").Drop(2, func(*handover.Secrets) bool { return true })))
	if got, err := disk.Read(mem, TwinPath("/n/key", 2)); string(got) != string(want) {
		t.Errorf("the twin is lost (%v)", err)
	}
}
