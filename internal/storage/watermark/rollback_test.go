package watermark

import (
	"reflect"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// earlierMark is the mark of volumes as e4252846 reads and writes it.
type earlierMark struct {
	seat    int
	volumes uint64
	last    digest.Hash
}

func (m *earlierMark) Code(c *wire.Codec) {
	c.Version(1)
	c.Int(&m.seat, 1<<16)
	c.U64(&m.volumes)
	m.last.Code(c)
}

func TestTheMarkOfVolumesSurvivesGoingBackAndForth(t *testing.T) {
	f := open(t, disktest.NewMem(), Mark{})
	named := Verified{Seat: 3, Archives: []ReadBack{{Archive: "north", Volumes: 7, Last: digest.Hash{7}, Doubted: []uint64{2}}}}
	if err := f.SetVerified(named); err != nil || !reflect.DeepEqual(f.Verified(), named) {
		t.Fatalf("this build reads %+v (%v)", f.Verified(), err)
	}
	var earlier earlierMark
	data, _ := disk.Read(f.fs, "/key.mark.volumes")
	if err := wire.Unmarshal(data, &earlier); err != nil || earlier != (earlierMark{3, 7, digest.Hash{7}}) {
		t.Fatalf("e4252846 reads %+v (%v)", earlier, err)
	}
	earlier.volumes = 9
	if err := disk.Replace(f.fs, "/key.mark.volumes", wire.Marshal(&earlier)); err != nil || f.Verified().Archives[0].Volumes != 9 {
		t.Errorf("after e4252846 has dropped more, this build reads %+v (%v)", f.Verified(), err)
	}
}
