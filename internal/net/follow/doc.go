// Package follow gets the order from nodes, none of which it trusts. A dead,
// slow or lying node costs a little time, and another is asked.
//
// # Finding the tip
//
// A gateway or a tool that starts from genesis sends a challenge and the latest epoch that it knows to that epoch's
// dealers, and to its seeds. If they give no proof within 1 s, it asks every other node of genesis. A node that is
// in a later epoch answers with its latest committee and that one's proof, and the asker then challenges that
// committee. Earlier questions stay open, so one honest answer brings the sitting committee however fast liars
// serve old ones. Each further challenge waits 0.1 s longer than the last, and a search makes at most eight. Any
// other node answers with its sealed tip, and with a claim if it can make one.
//
// A gateway starts from its roster's pin, so it takes no earlier committee for the sitting one, and no claim of the
// founders.
//
// The result is the highest header that was proven. It is recent if q claims lie at or below it, and otherwise only
// a lower bound.
//
// A gateway follows from a tip that is not recent, so that members can read while only t dealers can be reached.
// Until it has reached a recent one it is not ready, and it answers a request for a block beyond its tip with
// unconfirmed. When it finds itself more than 256 blocks behind, it jumps to the tip, and trades that wait there
// fail as unavailable.
package follow
