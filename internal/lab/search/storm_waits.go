package search

import "time"

// requireTrade requires a trade to be saved within [Bound] in a calm.
func (t *stormTrial) requireTrade() {
	began := time.Now()
	t.timed("trade", func() error {
		_, err := t.saveOne(t.regular(2), patience, 0)
		return err
	})
	if waited := time.Since(began).Round(time.Second); waited > Bound {
		t.failLater("slow trade", "a trade waited for %v", waited)
	}
}
