// Package profiles reads and writes the folder in which one member keeps its key.
//
// A profile is a folder with key, profile.toml (version = 1, and the paths genesis and roster, from the folder) and
// checkpoint, which is the latest ProvenCommittee that the member has learned. It is checked when it is read, and
// becomes the member's pin. If it is missing, unreadable, damaged or older than the roster's pin, it is made again.
// The Go SDK writes it in the background, so no trade waits for it, and at Close, so a command that times out keeps
// the committees that it has learned. Processes may share it. A writer makes the folder checkpoint.lock, leaves the
// file alone if that proves a later committee, and removes the folder. After 5 s of waiting it takes the folder's
// maker to have been killed, and goes on. A profile may also hold fetched-roster.json, the folder former,
// and roster-starts, which remembers when the member's cards were admitted and retired. The optional setting
// first_card is described in docs/spec/order-keys.md.
package profiles
