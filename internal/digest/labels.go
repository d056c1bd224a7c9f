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
const (
	Genesis      Label = "sealed/1/genesis"
	FoundingSeed Label = "sealed/1/founding-seed"
	Committee    Label = "sealed/1/committee"
	Turn         Label = "sealed/1/turn"
	Decree       Label = "sealed/1/decree"
	BlockHeader  Label = "sealed/1/header"
	BlockBody    Label = "sealed/1/body"
	BlockEntry   Label = "sealed/1/entry"
	Note         Label = "sealed/1/note"
)

// Members and reading.
const ()

// Disks and links.
const ()
