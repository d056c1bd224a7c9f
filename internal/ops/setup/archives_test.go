package setup

import (
	"fmt"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/committee"
)

func TestHowManyArchivesMayBeLost(t *testing.T) {
	for _, c := range []struct{ operators, nodes, seats, alone, besideLiars int }{{10, 600, 64, 7, 4}, {4, 8, 4, 3, 2}, {64, 64, 64, 43, 22}} {
		var nodes []committee.Node
		for i := range c.nodes {
			nodes = append(nodes, committee.Node{Name: fmt.Sprint("n", i), Operator: fmt.Sprint("o", i%c.operators)})
		}
		pools, err := layOut(nodes, quorum.Size(c.seats), nil)
		check(t, err)
		alone, besideLiars := archivesToLose(pools, 0), archivesToLose(pools, quorum.Size(c.seats).Faulty())
		if alone != c.alone || besideLiars != c.besideLiars {
			t.Errorf("%+v: got %d and %d", c, alone, besideLiars)
		}
	}
}
