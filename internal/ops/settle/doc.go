// Package settle writes rebuilt trades and their verdicts one to a line, as JSON or CSV.
//
// A file of such lines is its own bookmark: its last whole line says where to go
// on, and each line counts the trades so far, which shows the positions that were left
// out. So there is no second file to fall out of step with it in a crash. Each line
// ends in a checksum of the rest of the line.
//
// # What a run promises
//
// With --out it goes on after the file's last whole line, so a run can be killed and repeated with no trade missed
// or written twice. It fails if it is served nothing for a minute (--timeout). Over a slow link it asks for less at
// a time, as find does. --follow keeps it running through outages, and says on standard error each minute that no
// gateway has answered. It also follows changes of gateways, and on a terminal it shows its progress. Trades that
// no grant covers are left out, and standard error says where. After a grant ends, a run that is following waits for
// another, and fails with not_authorized if it is stopped meanwhile. After a revocation it fails so at once.
//
// settle and find exit 0 only if a quorum of dealers has signed during the run that there is no later trade. With
// fewer, but over a third, they still print every trade, and then fail with unconfirmed. Open bugs can stop them
// sooner, with an error, at a trade that those dealers cannot serve. Without that quorum settle also stops before
// the first position that it would leave out, and says where the next grant begins.
//
// If a new grant covers trades that a run has left out, the run goes back for them. If it has printed a later trade
// since, it fails with grant_extended, because its output is in order. So does every later run with --out, if a
// grant covers a position that the file lacks before its last line. To rule that out, a run on a file with such
// gaps needs the quorum before it begins. Settle from the position that it names into a new file. A run answers
// only for positions from --from on, so a higher --from lets the old file go on. In the SDK, Resume makes the same
// check.
//
// Each trade gets one verdict, which JSON and CSV both give. kind is deal, cancel, void, energy, other, malformed,
// written_off or refused, and refusal says why a trade is refused. Only energy fills the fields for a seller, a
// buyer, a price and an amount. The first three kinds have their terms apart: under deal in JSON, and in the
// columns from deal to ends_deal in CSV. Several lines can be about one deal.
// A party is named only if its whole address held when the trade was saved. data is the body in
// base64.
//
// Each line has count, the number of trades up to it, by which a later run finds the gaps. It ends in checksum, the
// CRC-32C of the line's bytes before that field's comma. Before it resumes, settle checks every line of its file.
// On damage it stops, changes nothing, and
// says how much of the file to keep. The check notices a damaged line by its checksum, and a line that is doubled,
// missing or moved by its count and position. Lines that are missing from the end are written again. It is no
// defence against someone who also rewrites the counts and checksums. A last line that lacks only its line break gets
// it back. One that is cut short is written again, and a run that starts past it refuses the file.
//
// A file belongs to one ledger. settle looks up its last trade, and merge finds a trade that it shares with an input.
// A shard's lines have shard and ledger before count, which merge compares and leaves out.
//
// Stop settle before you rotate, compress or edit its file. If the file is removed, replaced or changed in length
// during a run, the run fails at the next trade or at its end, and writes no more.
//
// A trade that cannot be rebuilt stops the run, unless a sealed block proves that the authority has written it off.
// It then gets a line of the kind written_off, with only its position, ID and time, and the run goes on and lists
// those positions on standard error at its end. In the SDK such a trade has WrittenOff set. Every later run with
// --out lists them too, and fails with written_off if one has been recovered since.
//
// --from and --to give the first and the last position to print. --since and --until go by the time of a trade's
// block, and --until is left out. Without --follow, an end that the ledger has not reached is an error. With it,
// the run waits for that end, and fails if it is stopped first. The ledger has reached a time once a sealed block is
// dated then or later. If it is idle, the run has the dealers seal an empty one. So periods that meet at a time hold
// each trade exactly once, whatever this machine's clock says. In the SDK, use SettleRange. For sums, use the office's statement.
//
// A trade is judged by the roster that was in force at its block, so a member's trades keep their name and price
// after it leaves or replaces its keys. If the profile's roster is older than that, settle fetches a newer one from
// the gateways. If none has it, settle fails with stale_roster, or with --follow says so and waits. A program does
// the same with Member.RosterFor and deal.Judge.
package settle
