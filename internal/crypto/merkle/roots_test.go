package merkle

import (
	"slices"
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
)

func TestRootsOfManyTrees(t *testing.T) {
	const trees = 20
	for _, count := range []int{1, 2, 5, 7, 33, 64} {
		for index := range count {
			var leaves, want []digest.Hash
			var paths []byte
			for k := range trees {
				all := make([]digest.Hash, count)
				for i := range all {
					all[i] = digest.Hash{byte(k), byte(i)}
				}
				tree := New(all)
				if !tree.Path(index).Proves(tree.Root(), all[index], index, count) {
					t.Fatalf("leaf %d of %d is not under its root", index, count)
				}
				leaves, want = append(leaves, all[index]), append(want, tree.Root())
				for _, sibling := range tree.Path(index) {
					paths = append(paths, sibling[:]...)
				}
			}
			if Roots(leaves, append(paths, 0), index, count) || Roots(leaves, paths, count, count) {
				t.Errorf("leaf %d of %d: a wrong shape passed", index, count)
			}
			if !Roots(leaves, paths, index, count) || !slices.Equal(leaves, want) {
				t.Errorf("leaf %d of %d: wrong roots", index, count)
			}
		}
	}
}

// Where a level is odd at every step, a tree has more nodes above its leaves than leaves.
func TestEveryCountBuilds(t *testing.T) {
	for count := 1; count <= 1030; count++ {
		if tree := New(make([]digest.Hash, count)); !tree.Path(count-1).Proves(tree.Root(), digest.Hash{}, count-1, count) {
			t.Errorf("the last of %d leaves is not under its root", count)
		}
	}
}
