// Package merkle is a binary hash tree over leaves that are already hashes.
//
// Each level pairs neighbours and carries an odd last node up unchanged, which
// gives the shape of RFC 6962. Callers hash leaves under their own label, and
// must fix the number of leaves by other means.
package merkle

import (
	"math/bits"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
)

// A Tree holds every level, the leaves first.
type Tree [][]digest.Hash

// New builds the tree, and keeps leaves.
func New(leaves []digest.Hash) Tree {
	t := append(make(Tree, 0, 12), leaves)
	nodes := make([]digest.Hash, 0, len(leaves)+bits.Len(uint(len(leaves))))
	for level := leaves; len(level) > 1; t = append(t, level) {
		start := len(nodes)
		nodes = nodes[:start+len(level)/2]
		pairUp(nodes[start:], level)
		if len(level)%2 == 1 {
			nodes = append(nodes, level[len(level)-1])
		}
		level = nodes[start:]
	}
	return t
}

// pairUp sets each parent to the hash of two neighbours. The parents may take the children's place.
func pairUp(parents, children []digest.Hash) {
	digest.SumEqual(digest.TreeNode, parents, 64, func(message []byte, i int) {
		left, right := children[2*i], children[2*i+1]
		*(*digest.Hash)(message), *(*digest.Hash)(message[32:]) = left, right
	})
}

// RootOfEach returns the roots of trees of so many leaves each, which are given end to end, and which it overwrites.
// The top of one tree has too few nodes to be hashed side by side, and that of many has enough.
func RootOfEach(leaves []digest.Hash, count int) []digest.Hash {
	trees := len(leaves) / count
	for ; count%2 == 0; count /= 2 {
		pairUp(leaves[:trees*count/2], leaves)
	}
	for i := 0; i < trees && count > 1; i++ {
		leaves[i] = New(leaves[i*count:][:count]).Root()
	}
	return leaves[:trees]
}

// Root returns the root, which is zero for no leaves.
func (t Tree) Root() digest.Hash {
	if top := t[len(t)-1]; len(top) > 0 {
		return top[0]
	}
	return digest.Hash{}
}

// A Path lists a leaf's siblings from the bottom up.
type Path []digest.Hash

// Path returns the path of a leaf.
func (t Tree) Path(index int) Path {
	p := make(Path, 0, len(t)-1)
	for _, level := range t {
		if sibling := index ^ 1; sibling < len(level) {
			p = append(p, level[sibling])
		}
		index /= 2
	}
	return p
}

// AppendPathBytes appends the hashes of a leaf's path end to end, as [Roots] takes them.
func (t Tree) AppendPathBytes(b []byte, index int) []byte {
	for _, level := range t {
		if sibling := index ^ 1; sibling < len(level) {
			b = append(b, level[sibling][:]...)
		}
		index /= 2
	}
	return b
}

// Root returns the root that p leads to from the index-th of count leaves, or
// false if p has the wrong length for that place.
func (p Path) Root(leaf digest.Hash, index, count int) (digest.Hash, bool) {
	if index < 0 || index >= count {
		return digest.Hash{}, false
	}
	for ; count > 1; index, count = index/2, (count+1)/2 {
		switch {
		case index^1 >= count:
			continue
		case len(p) == 0:
			return digest.Hash{}, false
		case index%2 == 0:
			leaf = parent(&leaf, &p[0])
		default:
			leaf = parent(&p[0], &leaf)
		}
		p = p[1:]
	}
	return leaf, len(p) == 0
}

// Roots is Path.Root for the same place in many trees. It replaces each leaf with
// the root that its path leads to. The paths' hashes are given end to end.
func Roots(leaves []digest.Hash, paths []byte, index, count int) (ok bool) {
	const size = len(digest.Hash{})
	var onRight []bool // at each level that has a sibling
	for i, n := index, count; n > 1; i, n = i/2, (n+1)/2 {
		if i^1 < n {
			onRight = append(onRight, i%2 == 1)
		}
	}
	if index < 0 || index >= count || len(paths) != len(leaves)*len(onRight)*size {
		return false
	}
	for level, right := range onRight {
		digest.SumEach(digest.TreeNode, leaves, func(buf []byte, i int) []byte {
			own, sibling := &leaves[i], (*digest.Hash)(paths[(i*len(onRight)+level)*size:])
			if right {
				return append(append(buf, sibling[:]...), own[:]...)
			}
			return append(append(buf, own[:]...), sibling[:]...)
		})
	}
	return true
}

// Proves reports whether leaf is the index-th of count leaves under root.
func (p Path) Proves(root, leaf digest.Hash, index, count int) bool {
	got, ok := p.Root(leaf, index, count)
	return ok && got == root
}

func (p *Path) Code(c *wire.Codec) { wire.List(c, (*[]digest.Hash)(p), 32) }

func parent(left, right *digest.Hash) digest.Hash {
	return digest.Sum(digest.TreeNode, left[:], right[:])
}
