package committee

import (
	"encoding/hex"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
)

// Receipts of any age depend on this layout.
func TestTheLayoutOfASummaryNeverChanges(t *testing.T) {
	s := Summary{1, 2, 3, group.Encoded{4}, group.Encoded{5}, digest.Hash{6}, digest.Hash{7}}
	zeros := hex.EncodeToString(make([]byte, 31))
	want := "00000001" + "0000000000000002" + "0000000000000003" + "04" + zeros + "05" + zeros + "06" + zeros + "07" + zeros
	if got := hex.EncodeToString(wire.Marshal(&s)); got != want || len(got) != 2*148 {
		t.Errorf("got %s", got)
	}
}

func TestEveryByteOfACommitteeIsInItsHash(t *testing.T) {
	c := Committee{Version: Version, Epoch: 1, Vault: []group.Encoded{{1}, {2}}, Draw: []group.Encoded{{3}, {4}}}
	for seat := range byte(4) {
		c.Seats = append(c.Seats, Seat{Node: Node{Name: "n"}, Signing: sign.PublicKey{seat}})
	}
	encoded := wire.Marshal(&c)
	for i := range encoded {
		encoded[i] ^= 1
		var changed Committee
		if wire.Unmarshal(encoded, &changed) == nil && changed.Hash() == c.Hash() {
			t.Errorf("byte %d can change unseen", i)
		}
		encoded[i] ^= 1
	}
	if s := c.Summary(); s.ChainKey != c.Draw[0] {
		t.Error("the summary does not hold the chain key")
	}
}
