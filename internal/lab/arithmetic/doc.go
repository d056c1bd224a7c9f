// Package arithmetic holds two tests of the hand-written arithmetic's own tests. One runs
// them on every path that a processor may take. The other plants bugs, which they must catch.
package arithmetic
