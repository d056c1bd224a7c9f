package node

import (
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
)

func TestOneGatewayCannotUseUpAnothersOffers(t *testing.T) {
	var o offers
	for forger := sign.NewKey().Public(); o.allow(forger); {
	}
	if !o.allow(sign.NewKey().Public()) {
		t.Error("an honest gateway's first offer is dropped")
	}
}
