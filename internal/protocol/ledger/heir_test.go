package ledger_test

import (
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestAnHeirBringsInNoOperatorUnderASecondName(t *testing.T) {
	registry := ledgertest.New(t, 4).State.Registry
	old, elsewhere := registry.Pools[0][0], registry.Pools[1][0]
	for _, renamed := range []bool{false, true} {
		d := ledger.Decree{Act: ledger.ReplaceNode, Old: old.Key, Node: old}
		if d.Node.Key = sign.NewKey().Public(); renamed {
			d.Node.Operator, d.Node.OperatorKey = "second-name", elsewhere.OperatorKey
		}
		if err := d.CheckHeir(registry); (err != nil) != renamed {
			t.Errorf("renamed %v: %v", renamed, err)
		}
	}
}
