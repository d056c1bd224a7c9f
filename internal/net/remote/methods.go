// Package remote is what can be asked of a node: the methods, their formats,
// and typed calls. Replies are decoded here, but believed nowhere.
package remote

import (
	"time"

	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
)

const (
	small = 1 << 10

	// ReplyBudget is the size after which a node adds nothing more to a reply.
	ReplyBudget = 2 << 20
	// maxBatchReply fits the whole of a batch's columns that open it.
	maxBatchReply = 2*batch.MaxBytes + ReplyBudget

	// Queries that reach a dealer together share its wake-up and its multiplication. Most for single trades go in lists, unless
	// they are for a committee that has left. The others are mostly an office's, which come a block at a time and must not wait.
	readLinger     = time.Millisecond
	readPastLinger = 30 * time.Millisecond
)

// What gateways ask of dealers.
var (
	Deliver  = peer.Method{ID: 1, Name: "deliver", Lane: peer.Bulk, MaxRequest: batch.MaxBytes + ReplyBudget, MaxReply: small}
	Store    = peer.Method{ID: 40, Name: "store", Lane: peer.Bulk, MaxRequest: batch.MaxBytes + ReplyBudget, MaxReply: small}
	Certify  = peer.Method{ID: 2, Name: "certify", Lane: peer.Prompt, MaxRequest: batch.MaxOffer}
	Sealed   = peer.Method{ID: 42, Name: "sealed", Lane: peer.Fetch, MaxRequest: 2 * ReplyBudget} // a block whose seal they may have missed
	Seal     = peer.Method{ID: 47, Name: "seal", Lane: peer.Fetch, MaxRequest: 8 * small}         // the same without its body, as a reader showed it
	Coming   = peer.Method{ID: 54, Name: "coming", Lane: peer.Fetch, MaxRequest: small, MaxReply: ledger.MaxProvenCommittee}
	Lookup   = peer.Method{ID: 3, Name: "lookup", Lane: peer.Prompt, MaxRequest: small, MaxReply: ledger.MaxReceiptBytes}
	Position = peer.Method{ID: 125, Name: "position", Lane: peer.Prompt, MaxRequest: small, MaxReply: small}
	Deny     = peer.Method{ID: 15, Name: "deny", Lane: peer.Prompt, MaxRequest: small, MaxReply: small}
	ReadList = peer.Method{ID: 41, Name: "read_list", Lane: peer.Reads, MaxRequest: read.MaxListed * small, MaxReply: 2 * ReplyBudget}
	Read     = peer.Method{ID: 4, Name: "read", Lane: peer.Reads, MaxRequest: read.MaxQuery, MaxReply: maxBatchReply, Linger: readLinger}
	ReadPast = peer.Method{ID: 43, Name: "read_past", Lane: peer.Reads, MaxRequest: read.MaxQuery, MaxReply: maxBatchReply, Linger: readPastLinger}
)

// What nodes tell each other. Gateways may Post too.
var (
	Vote    = peer.Method{ID: 5, Name: "vote", Lane: peer.Prompt, MaxRequest: 2 * ReplyBudget}
	Post    = peer.Method{ID: 6, Name: "post", Lane: peer.Bulk, MaxRequest: ledger.MaxNoteBytes + small}
	Whisper = peer.Method{ID: 7, Name: "whisper", Lane: peer.Bulk, MaxRequest: 64 << 10} // a handover's messages off the ledger
	Accuse  = peer.Method{ID: 31, Name: "accuse", Lane: peer.Repair, MaxRequest: small}
	Summon  = peer.Method{ID: 33, Name: "summon", Lane: peer.Prompt, MaxRequest: small} // a dealer's height, to a winner that has yet to offer
	Lack    = peer.Method{ID: 73, Name: "lack", Lane: peer.Prompt, MaxRequest: small}   // a proposed batch whose column the dealer cannot get
	Repair  = peer.Method{ID: 13, Name: "repair", Lane: peer.Repair, MaxRequest: small, MaxReply: small}
)

// What anyone may ask: the order and the ciphertext are public.
var (
	Status    = peer.Method{ID: 9, Name: "status", Lane: peer.Prompt, MaxRequest: small, MaxReply: 64 << 10, Public: true}
	Tip       = peer.Method{ID: 14, Name: "tip", Lane: peer.Prompt, MaxRequest: small, MaxReply: 128 << 10, Public: true}
	Blocks    = peer.Method{ID: 10, Name: "blocks", Lane: peer.Fetch, MaxRequest: small, MaxReply: maxBatchReply + ReplyBudget, Public: true}
	Registry  = peer.Method{ID: 20, Name: "registry", Lane: peer.Fetch, MaxRequest: small, MaxReply: 2 * ReplyBudget, Public: true}
	Block     = peer.Method{ID: 30, Name: "block", Lane: peer.Fetch, MaxRequest: small, MaxReply: 2 * ReplyBudget, Public: true}
	Manifest  = peer.Method{ID: 11, Name: "manifest", Lane: peer.Fetch, MaxRequest: small, MaxReply: 256 << 10, Public: true}
	Columns   = peer.Method{ID: 8, Name: "columns", Lane: peer.Repair, MaxRequest: small, MaxReply: maxBatchReply, Public: true}
	Committee = peer.Method{ID: 50, Name: "committee", Lane: peer.Fetch, MaxRequest: small, MaxReply: ledger.MaxProvenCommittee, Public: true}
)

// Decree is how the authority reaches dealers without a gateway. A decree carries its own signatures.
var Decree = peer.Method{ID: 59, Name: "decree", Lane: peer.Bulk, MaxRequest: 64 << 10, Public: true}
