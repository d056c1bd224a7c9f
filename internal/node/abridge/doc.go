// # Restoring a body
//
// A dealer keeps each gateway's last 256 certificates, and restores the body before its engine sees the proposal.
// If it still lacks some after 10 ms, it asks the proposer for those alone, with the method certificates. It has
// one such call open to each seat, and copies at most 4 MiB of acks a second for each. A gateway that offers to few
// dealers thus costs a round one more round trip, and the bytes of its own certificates.
package abridge
