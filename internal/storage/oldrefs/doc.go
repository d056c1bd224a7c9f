// Package oldrefs holds what a member knows of the references that it used before version 4 of the protocol.
//
// Until then a trade's ID did not follow from its reference alone, so the ledger cannot answer a repeat of such a
// reference. The member's upgrade therefore finds those trades once, and writes a [List] of them into the profile.
// This package reads and writes that list, reads the slips that earlier builds left in their outboxes, and decides
// what the list says. It makes no call to the ledger. See docs/spec/old-references.md.
package oldrefs
