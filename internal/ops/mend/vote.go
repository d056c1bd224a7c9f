package mend

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
)

const (
	// maxAgreement is how many bytes in a row may be right by chance within one piece of damage.
	maxAgreement = 2
	// minBlank is the length from which a run of zeros is taken for a lost sector, and so is tried last.
	minBlank = 48
)

// A dispute is a run of bytes over which the copies fall into the same groups.
type dispute struct {
	from, to int
	groups   []int    // for each copy, the first that agrees with it
	versions [][]byte // the likeliest comes first
	margin   int      // by how many votes that one leads
}

// guesses yields at most limit versions of some bytes, of which there are copies of one length. The
// first has what most copies say at each place. The later ones vary the closest votes first. Each is
// valid until the next is yielded.
func guesses(copies [][]byte, limit int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if len(copies) == 0 {
			return
		}
		guess, disputes := slices.Clone(copies[0]), disputesOf(copies)
		for number := range limit {
			// The number's digits choose the versions. Its base changes from digit to digit.
			for _, d := range disputes {
				copy(guess[d.from:], d.versions[number%len(d.versions)])
				number /= len(d.versions)
			}
			if number > 0 || !yield(guess) {
				return
			}
		}
	}
}

// disputesOf returns where the copies differ, with the closest vote first.
func disputesOf(copies [][]byte) (disputes []dispute) {
	groups := make([]int, len(copies))
	for at := range copies[0] {
		for i, c := range copies {
			groups[i] = slices.IndexFunc(copies, func(other []byte) bool { return other[at] == c[at] })
		}
		switch last := len(disputes) - 1; {
		case slices.Max(groups) == 0:
		case last >= 0 && at-disputes[last].to <= maxAgreement && slices.Equal(groups, disputes[last].groups):
			disputes[last].to = at + 1
		default:
			disputes = append(disputes, dispute{from: at, to: at + 1, groups: slices.Clone(groups)})
		}
	}
	for i := range disputes {
		disputes[i].count(copies)
	}
	slices.SortStableFunc(disputes, func(a, b dispute) int { return cmp.Compare(a.margin, b.margin) })
	return disputes
}

// count holds the vote. A copy that is blank around the dispute has no say.
func (d *dispute) count(copies [][]byte) {
	votes := make([]int, len(copies))
	for i, c := range copies {
		around := c[max(0, d.from+1-minBlank):min(len(c), d.to-1+minBlank)]
		if len(bytes.Trim(c[d.from:d.to], "\x00")) > 0 || !bytes.Contains(around, make([]byte, minBlank)) {
			votes[d.groups[i]]++
		}
	}
	ranked := slices.Compact(slices.Sorted(slices.Values(d.groups)))
	slices.SortStableFunc(ranked, func(a, b int) int { return cmp.Compare(votes[b], votes[a]) })
	for _, i := range ranked {
		d.versions = append(d.versions, copies[i][d.from:d.to])
	}
	d.margin = votes[ranked[0]] - votes[ranked[1]]
}
