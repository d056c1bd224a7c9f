// Package rosters moves rosters between the authority, gateways and members, as docs/spec/members.md describes.
//
// A roster travels as its head, which the authority has endorsed, and the pieces of its log, which the head proves.
// Whoever has an earlier roster needs only the end of the log. No request names a member.
//
// # Downloading
//
// A member asks for the head with the size of its own log, and gets the events beyond that too if they fit in a
// piece. It checks the endorsements, the root and the new cards, so a small change takes one call, and only the
// change is hashed. Otherwise it pulls the pieces that it lacks. It has one download for all its calls. That
// outlives their deadlines, and ends 10 minutes after the last has stopped waiting, or after 5 s if no piece has
// come.
//
//   - Each gateway is asked for its head first. It is then asked for pieces of the first head that is no longer
//     than its own, or of its own if those fail. So a download survives a change of the roster, and a head that was
//     never ordered holds up no other.
//   - Go keeps the pieces in fetched-roster.json.pieces until the roster is whole, so a later process goes on from
//     there. If the root then fails, the kept pieces are fetched again, and after them ever more of the member's
//     own log, which may be of a roster that was never ordered.
//   - The root in a flat roster's head is only its sender's word. So gateways share the work only if their heads
//     are equal, nothing is kept on disk, and the whole roster is hashed at the end. A liar then takes its share of
//     the link until an honest gateway has finished.
//
// # Delivering
//
// apply uploads the new roster to the gateways by PutRoster before it offers the decree, and again afterwards. It
// sends the head, and then the pieces that each gateway asks for. That needs no token, since the endorsements prove
// the roster. They do not prove a flat head, so a gateway refuses one that bears the digest of its own roster, or
// of an earlier one, under another number. A gateway keeps an uploaded roster in memory, and neither serves nor
// obeys it until a verified block names it. It then writes it to its file. A member that asks a moment too early is
// held for up to 1 s. apply waits 3 s for a silent gateway, and 3 s for the slower half. Gateways cannot hold up a
// decree for over half of its --timeout.
package rosters
