package group

import (
	"crypto/rand"
	"sync"
	"testing"
)

func TestMultiplierGivesEachItsOwnProduct(t *testing.T) {
	secret := RandomScalar(rand.Reader)
	m := NewMultiplier(&secret)
	var wg sync.WaitGroup
	for i := range uint64(300) {
		wg.Go(func() {
			var p, want Point
			p.BaseMul(new(ScalarOf(i)))
			if m.Mul(&p) != want.Mul(&secret, &p).Encode() {
				t.Errorf("product %d is wrong", i)
			}
		})
	}
	wg.Wait()
}
