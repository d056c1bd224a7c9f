// Package failover decides which gateways a client's call goes to, and when. It knows nothing of keys, trades or rosters:
// its user says which gateways there are, and gives each call a function that makes one attempt and verifies the answer.
//
// A [Pool] is what all the members in a process share: the gateways, what has been seen of each, and the [Budget] that pays
// for every attempt beyond the first. A [Caller] is one member on a Pool, with its own windows and its own timeout.
// [Call] runs attempts until one succeeds.
//
// The rules are in a race, which reads no clock and does no I/O:
//
//   - affinity.go and absence.go order the gateways, and say when a quiet Pool leaves its own.
//   - race.go says when a call is hedged or repeated, and what that costs.
//   - silence.go lets a call escape from a gateway that does not answer its pings.
//   - window.go and detour.go slow a member that is being shed, and send it elsewhere.
//   - verdict.go says when a call gives up, and with which error.
//
// A stream's calls also share a [Congestion] window, which bounds the bytes that are in flight.
// crowding.go bounds its entries behind full gateways, and speeds.go and rotation.go choose their gateways.
//
// docs/spec/overload.md lists the limiters, and docs/spec/client.md gives the waits.
package failover
