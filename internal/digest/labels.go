package digest

// A Label names the one purpose of a hash or a signature, and its version.
type Label string

// Gateways.
const (
	GatewayToken Label = "sealed/1/token"
)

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
const (
	ProofNonce     Label = "sealed/1/proof-nonce"
	ProofChallenge Label = "sealed/1/proof-challenge"
	ProofKnowledge Label = "sealed/1/proof-knowledge"
	ProofPartials  Label = "sealed/1/proof-partials"
	ProofWeight    Label = "sealed/1/proof-weight"
	DrawRound      Label = "sealed/1/draw-round"
	DrawPoint      Label = "sealed/1/draw-point"
	DrawSeed       Label = "sealed/1/draw-seed"
	DrawTicket     Label = "sealed/1/draw-ticket"
	HandoverNote   Label = "sealed/1/handover-note"
	HandoverKeys   Label = "sealed/1/handover-keys"
	ReshareKey     Label = "sealed/1/reshare-key"
	ResharePad     Label = "sealed/1/reshare-pad"
	Complaint      Label = "sealed/1/complaint"
)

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

// Ordering.
const (
	ChainID    Label = "sealed/1/chain"
	Proposal   Label = "sealed/1/proposal"
	LastSigned Label = "sealed/1/last-signed"
)

// Members and reading.
const ()

// Disks and links.
const ()
