package merkle

import (
	"slices"
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
)

// root is the recursive definition of RFC 6962, section 2.1.
func root(leaves []digest.Hash) digest.Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	split := 1
	for 2*split < len(leaves) {
		split *= 2
	}
	left, right := root(leaves[:split]), root(leaves[split:])
	return digest.Sum(digest.TreeNode, left[:], right[:])
}

func TestAPathProvesOneLeafAtOneIndex(t *testing.T) {
	var leaves []digest.Hash
	for count := 1; count <= 70; count++ {
		leaves = append(leaves, digest.Hash{byte(count)})
		tree := New(leaves)
		if tree.Root() != root(leaves) {
			t.Fatalf("%d leaves: wrong root", count)
		}
		for i, leaf := range leaves {
			path := tree.Path(i)
			for at := -1; at <= count; at++ {
				if path.Proves(tree.Root(), leaf, at, count) != (at == i) {
					t.Fatalf("leaf %d of %d, tried at %d", i, count, at)
				}
			}
			if append(path, leaf).Proves(tree.Root(), leaf, i, count) || path.Proves(tree.Root(), digest.Hash{}, i, count) {
				t.Fatalf("leaf %d of %d: a wrong proof passes", i, count)
			}
		}
	}
}

func TestRootOfEachGivesEachTreesOwnRoot(t *testing.T) {
	for count := 1; count <= 64; count++ {
		for _, trees := range []int{1, 3, 16, 17} {
			leaves := make([]digest.Hash, trees*count)
			for i := range leaves {
				leaves[i] = digest.Hash{byte(i), byte(i >> 8)}
			}
			var want []digest.Hash
			for own := range slices.Chunk(leaves, count) {
				want = append(want, root(own))
			}
			if !slices.Equal(RootOfEach(leaves, count), want) {
				t.Fatalf("%d trees of %d leaves have wrong roots", trees, count)
			}
		}
	}
}
