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
			points, products := make([]Point, 1+i%2), make([]Encoded, 1+i%2)
			for k := range points {
				points[k].BaseMul(new(ScalarOf(2*i + uint64(k))))
			}
			m.MulEach(points, products)
			for k := range points {
				if products[k] != new(Point).Mul(&secret, &points[k]).Encode() {
					t.Errorf("product %d of call %d is wrong", k, i)
				}
			}
		})
	}
	wg.Wait()
}
