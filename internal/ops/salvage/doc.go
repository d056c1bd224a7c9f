// Package salvage opens the trades of a ledger that has lost its vault key, from its deposit and what is left of its history.
package salvage
