package digest

// A Label names the one purpose of a hash or a signature, and its version.
type Label string

// Merkle trees.
const (
	TreeNode Label = "sealed/1/node"
)

// The group.
const (
	PointHalf Label = "sealed/1/point-half"
)

// Splitting a trade.
const ()

// Batches.
const ()

// The vault, the draw and the handover.
const ()

// Genesis, the authority and blocks.
const ()

// Members and reading.
const ()

// Disks and links.
const ()
