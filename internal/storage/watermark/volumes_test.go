package watermark

import (
	"reflect"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
)

// firstVerified is the file as version 1 has it.
type firstVerified struct{}

func (firstVerified) Code(c *wire.Codec) {
	c.Version(1)
	c.Int(new(7), 1<<16)
	c.U64(new(uint64(300)))
	(&digest.Hash{9}).Code(c)
}

func TestAMarkOfVolumesFromVersion1Opens(t *testing.T) {
	var got Verified
	err := wire.Unmarshal(wire.Marshal(firstVerified{}), &got)
	if want := (Verified{7, []ReadBack{{Volumes: 300, Last: digest.Hash{9}}}}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v: %v", got, err)
	}
	got.Archives = append(got.Archives, ReadBack{"/archive", 2, digest.Hash{1}, []uint64{1}})
	if again := wire.Clone(&got); !reflect.DeepEqual(*again, got) {
		t.Errorf("%+v comes back as %+v", got, *again)
	}
}
