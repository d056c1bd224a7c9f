// Package abridge takes the acks out of a proposed block, and puts them back at the dealer that receives it.
//
// Acks are nearly all of a block, and gateways have offered them to every dealer already. A proposer that sent
// them again would take longer the more certificates were waiting, lose its turn, and leave still more waiting.
// So it names each certificate by its digest, as compact blocks do (BIP 152). The proposer's signature
// covers the whole body, so nothing here bears on safety.
//
// # Restoring a body
//
// A dealer keeps each gateway's last 256 certificates, and restores the body before its engine sees the proposal.
// If it still lacks some after 10 ms, it asks the proposer for those alone, with the method certificates. It has
// one such call open to each seat, and copies at most 4 MiB of acks a second for each. A gateway that offers to few
// dealers thus costs a round one more round trip, and the bytes of its own certificates.
package abridge
