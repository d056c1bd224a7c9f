// Package salvage opens the trades of a ledger that has lost its vault key, from its deposit and what is left of its history.
// It needs no network, and changes no file that it reads.
//
// No folder is believed. Blocks are checked by their seals from genesis, manifests against the blocks, and columns against
// the manifests, and any folder's good copy will do. Trades are judged by [share.Opener.OpenEach], as every reader judges them.
// So a run gives each trade what settlement would, in order, or it stops with an error.
//
// Nothing on a disk proves that a history has no later block. Only receipts can show that it has, so a run fails unless it
// reaches each one that it is given.
//
// This is the one place where the vault key is whole. Its ledger must never be used again.
package salvage
