package ibft

import (
	"testing"
	"time"
)

// No honest block fits the least wait, since the liars abstain and one honest dealer is slow. The liars' own
// blocks are sealed quickly in honest turns, which must not pass for proof that those turns have time enough.
func TestLiarsCannotKeepTheWaitsFromGrowing(t *testing.T) {
	t.Parallel()
	holds(t, scenario{Seats: 64, Faulty: foist, Slow: 400 * ms, For: second}, time.Minute)
}
