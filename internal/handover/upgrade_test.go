package handover

import (
	"bytes"
	"encoding/binary"
	"testing"

	"tidewater.example/sealed/internal/wire"
)

func TestADeadlineFromAnEarlierBuildIsReadAndIgnored(t *testing.T) {
	m := founded(t, 4, 1)
	ex := m.dealer(0)
	old := bytes.Clone(ex.disk())
	k := secretsOn(t, old)[0]
	binary.BigEndian.PutUint64(old[bytes.Index(old, k.Signing[:])-8:], m.nowMs+10_000)
	if !bytes.Equal(wire.Marshal(decode[Saved](t, old)), old) {
		t.Error("two encodings of one value")
	}
	p := m.restart(ex, old)
	if p.Step(m.head(), Input{NowMs: m.nowMs + 60_000, Tip: k.Epoch}); p.Keys(k.Epoch) == nil {
		t.Error("the keys of the sitting epoch are lost")
	}
}
